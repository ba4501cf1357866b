use std::collections::BTreeSet;
use std::fs;
use std::sync::Arc;

use pelagic_types::bytes::Bytes;
use pelagic_types::secret_name::REPAIR_RECORD_CONTENT;
use tempfile::TempDir;

use super::*;

const CONTENTS: [[u8; 32]; 3] = [[0xa0; 32], [0xa1; 32], [0xa2; 32]];

#[derive(Default)]
struct VaultState {
    keys: BTreeMap<String, WrappingKey>,
    /// Each call has one step before its effect and one after it. The steps from this number on fail, as after a crash.
    remaining_steps: Option<usize>,
    ignores_changes: bool,
    /// The number of calls after which the vault loses all keys, once.
    calls_until_clearing: Option<usize>,
}

#[derive(Clone, Default)]
struct MemoryVault(Arc<Mutex<VaultState>>);

impl MemoryVault {
    fn run_call<T>(
        &self,
        call: impl FnOnce(&mut BTreeMap<String, WrappingKey>) -> T,
    ) -> Result<T, FileError> {
        let mut state = self.0.lock();
        let take_step = |state: &mut VaultState| {
            let Some(count) = &mut state.remaining_steps else { return Ok(()) };
            *count = count.checked_sub(1).ok_or_else(|| self.create_error("crashed".into()))?;
            Ok::<_, FileError>(())
        };
        take_step(&mut state)?;
        if state.calls_until_clearing == Some(0) {
            state.keys.clear();
        }
        state.calls_until_clearing = state.calls_until_clearing.and_then(|count| count.checked_sub(1));
        let result =
            if state.ignores_changes { call(&mut state.keys.clone()) } else { call(&mut state.keys) };
        take_step(&mut state).map(|()| result)
    }

    fn count_keys(&self) -> usize {
        self.0.lock().keys.len()
    }
}

impl KeyVault for MemoryVault {
    fn create_key(&self, id: &str) -> Result<WrappingKey, FileError> {
        let mut key = WrappingKey::default();
        getrandom::fill(&mut *key).unwrap();
        self.run_call(|keys| keys.entry(id.into()).or_insert(key).clone())
    }

    fn read_key(&self, id: &str) -> Result<WrappingKey, FileError> {
        self.run_call(|keys| keys.get(id).cloned())?.ok_or_else(|| self.create_error(format!("no key {id}")))
    }

    fn destroy_key(&self, id: &str) -> Result<(), FileError> {
        self.run_call(|keys| drop(keys.remove(id)))
    }

    fn list_ids(&self) -> Result<BTreeSet<String>, FileError> {
        self.run_call(|keys| keys.keys().cloned().collect())
    }

    fn get_program(&self) -> &Path {
        "vault".as_ref()
    }
}

/// One validator's disk and vault.
struct Host {
    directory: TempDir,
    vault: MemoryVault,
    transport_key: u8,
}

impl Host {
    fn new(vault: &MemoryVault) -> Self {
        let directory = tempfile::tempdir().unwrap();
        fs::create_dir(directory.path().join("secrets")).unwrap();
        Self { directory, vault: vault.clone(), transport_key: 0 }
    }

    fn start_node(
        &self,
        select_wrapping: fn(WrappingKeys) -> Wrapping,
    ) -> Result<SecretDirectory, FileError> {
        let owner =
            Owner { genesis_hash: Bytes([0; 32]), transport_key: Bytes([self.transport_key; 32]).into() };
        let secrets = SecretDirectory::new(&Disk::REAL, self.directory.path().join("secrets"));
        let location = RecordLocation { prefix: self.directory.path().join("identity"), is_writable: true };
        let keys = WrappingKeys::read_from(Box::new(self.vault.clone()), owner)?;
        secrets.open_secrets(owner, vec![location], select_wrapping(keys), None).map(|()| secrets)
    }

    /// Returns a host with the same vault and a copy of the secrets, but no erasure record.
    fn restore_archive(&self) -> Self {
        let copy = Self::new(&self.vault);
        for name in self.list_file_names() {
            fs::copy(self.locate_file(&name), copy.locate_file(&name)).unwrap();
        }
        copy
    }

    fn list_file_names(&self) -> BTreeSet<String> {
        Disk::REAL.list_directory(&self.locate_file("")).unwrap().into_iter().collect()
    }

    fn locate_file(&self, name: &str) -> PathBuf {
        self.directory.path().join("secrets").join(name)
    }

    /// Starts with wrapping, and returns the index of each share.
    fn list_shares(&self) -> Vec<usize> {
        list_shares(&self.start_node(Wrapping::Enabled).unwrap())
    }
}

fn disable_wrapping(_: WrappingKeys) -> Wrapping {
    Wrapping::Disabled
}

fn format_name(index: usize) -> String {
    let name = format!("share-{index:012}-0000-{}", Bytes([0; 32]));
    assert!(SecretName::parse_name(&name).is_some());
    name
}

fn write_share(secrets: &SecretDirectory, index: usize) -> Result<(), FileError> {
    secrets.write_secret(&format_name(index), &CONTENTS[index])
}

fn list_shares(secrets: &SecretDirectory) -> Vec<usize> {
    let find_index = |(name, content): (String, Secret)| {
        (0..CONTENTS.len()).find(|index| name == format_name(*index) && *content == CONTENTS[*index]).unwrap()
    };
    secrets.read_secrets().unwrap().into_iter().map(find_index).collect()
}

#[test]
fn repair_record_needs_no_wrapping_key_outlasts_its_corruption_and_is_never_listed_as_erased() {
    let (host, name) = (Host::new(&MemoryVault::default()), "repair-000000000001-0000-7");
    host.start_node(Wrapping::Enabled).unwrap().write_secret(name, &REPAIR_RECORD_CONTENT).unwrap();
    assert_eq!((host.vault.count_keys(), host.list_file_names()), (0, [name.to_owned()].into()));
    let content = fs::read(host.locate_file(name)).unwrap();
    for select_wrapping in [Wrapping::Enabled, Wrapping::Unwrapping, disable_wrapping] {
        fs::write(host.locate_file(name), b"corrupt").unwrap();
        crate::transfer::verify_secrets(host.directory.path()).unwrap();
        let secrets = host.start_node(select_wrapping).unwrap().read_secrets().unwrap();
        assert_eq!(Vec::from_iter(secrets.iter().map(|(name, _)| name)), [name]);
        assert_eq!(fs::read(host.locate_file(name)).unwrap(), content);
    }
    let secrets = host.start_node(Wrapping::Enabled).unwrap();
    secrets.erase_secret(name).unwrap();
    assert!(host.list_file_names().is_empty() && !secrets.has_erased_secret(name, &REPAIR_RECORD_CONTENT));
}

#[test]
fn start_erases_only_a_restored_secret_that_the_record_lists() {
    let host = Host::new(&MemoryVault::default());
    let secrets = host.start_node(disable_wrapping).unwrap();
    for name in ["imported", "replaced", "restored"] {
        secrets.write_secret(name, &[1; 32]).unwrap();
        secrets.erase_secret(name).unwrap();
    }
    secrets.write_secret("imported", &[1; 32]).unwrap();
    secrets.files.write_blob("replaced", &[2; 32]).unwrap();
    secrets.files.write_blob("restored", &[1; 32]).unwrap();
    host.start_node(disable_wrapping).unwrap();
    assert!(host.list_file_names().iter().eq(["imported", "replaced"]));
}

#[test]
fn erasure_fails_and_keeps_the_secret_until_it_can_be_recorded() {
    let host = Host::new(&MemoryVault::default());
    let secrets = host.start_node(disable_wrapping).unwrap();
    write_share(&secrets, 0).unwrap();
    let archive = host.restore_archive();
    // No file can replace a directory.
    let record_path = host.directory.path().join("identity.erased-v1.bin");
    fs::create_dir(&record_path).unwrap();
    let error = secrets.erase_secret(&format_name(0)).unwrap_err().to_string();
    assert!(error.contains("identity.erased-v1.bin"), "{error}");
    assert_eq!(host.list_file_names(), [format_name(0)].into());

    // The other file lists the share, so each start erases it.
    fs::remove_dir(record_path).unwrap();
    assert!(host.list_shares().is_empty());
    fs::copy(archive.locate_file(&format_name(0)), host.locate_file(&format_name(0))).unwrap();
    assert!(host.list_shares().is_empty());
}

#[test]
fn key_is_destroyed_even_if_the_vault_has_once_failed_to_list_it() {
    let host = Host::new(&MemoryVault::default());
    let secrets = host.start_node(Wrapping::Enabled).unwrap();
    write_share(&secrets, 0).unwrap();
    let archive = host.restore_archive();
    // The vault lists nothing, as on an unmounted volume, and then fails to create a key.
    let keys = std::mem::take(&mut host.vault.0.lock().keys);
    host.vault.0.lock().remaining_steps = Some(2);
    secrets.repair_secrets().unwrap();
    *host.vault.0.lock() = VaultState { keys, ..VaultState::default() };
    secrets.erase_secret(&format_name(0)).unwrap();
    assert_eq!((host.vault.count_keys(), archive.list_shares()), (0, vec![]));
}

#[test]
fn file_is_imported_once_even_if_it_returns_after_a_disk_loss() {
    let (host, mut import_count) = (Host::new(&MemoryVault::default()), 0);
    let path = host.directory.path().join("key.json");
    for (content, expected_count) in [("first", 1), ("first", 1), ("second", 2)] {
        fs::write(&path, content).unwrap();
        let count_import = |is_erasable| {
            import_count += usize::from(is_erasable);
            Ok::<_, FileError>(())
        };
        host.start_node(disable_wrapping).unwrap().import_file(&path, count_import).unwrap();
        assert_eq!((import_count, path.exists()), (expected_count, false));
    }
}

#[test]
fn crash_at_any_step_of_the_vault_loses_no_live_share_and_revives_no_erased_one() {
    for step_count in 0.. {
        let host = Host::new(&MemoryVault::default());
        write_share(&host.start_node(disable_wrapping).unwrap(), 0).unwrap();
        host.vault.0.lock().remaining_steps = Some(step_count);
        // The shares that must survive, and the archive that must lose share 0.
        let (mut live_indices, mut archive) = (vec![0], None);
        let result = host.start_node(Wrapping::Enabled).and_then(|secrets| {
            write_share(&secrets, 1)?;
            (live_indices, archive) = (vec![1], Some(host.restore_archive()));
            secrets.erase_secret(&format_name(0))?;
            host.start_node(Wrapping::Unwrapping)
        });
        host.vault.0.lock().remaining_steps = None;
        assert_eq!(host.list_shares(), live_indices, "after {step_count} steps");
        assert!(
            archive.is_none_or(|archive| !archive.list_shares().contains(&0)),
            "after {step_count} steps"
        );

        let secrets = host.start_node(Wrapping::Enabled).unwrap();
        write_share(&secrets, 2).unwrap();
        secrets.erase_secret(&format_name(live_indices[0])).unwrap();
        assert_eq!(host.list_file_names(), [format_name(2) + "-wrapped"].into());
        assert_eq!(host.vault.count_keys(), 1, "after {step_count} steps");
        if result.is_ok() {
            return assert!(step_count > 20);
        }
    }
}

#[test]
fn conversion_is_completed_after_a_crash_that_leaves_both_forms() {
    for (select_wrapping, suffix) in
        [(Wrapping::Enabled as fn(_) -> _, "-wrapped"), (Wrapping::Unwrapping, "")]
    {
        let host = Host::new(&MemoryVault::default());
        let secrets = host.start_node(Wrapping::Enabled).unwrap();
        write_share(&secrets, 0).unwrap();
        secrets.files.write_blob(&format_name(0), &CONTENTS[0]).unwrap();
        assert_eq!(list_shares(&host.start_node(select_wrapping).unwrap()), [0]);
        assert_eq!(host.list_file_names(), [format_name(0) + suffix].into());
        assert_eq!(host.vault.count_keys(), usize::from(!suffix.is_empty()));
    }
}

#[test]
fn start_with_another_disk_or_vault_destroys_nothing() {
    let mut host = Host::new(&MemoryVault::default());
    write_share(&host.start_node(Wrapping::Enabled).unwrap(), 0).unwrap();
    let error = host.start_node(disable_wrapping).err().unwrap();
    assert!(error.to_string().contains("wrapping_key_command is not set"), "{error}");
    assert_eq!(Host::new(&host.vault).list_shares(), [0; 0]);
    let vault = std::mem::take(&mut host.vault);
    assert_eq!(host.list_shares(), [0; 0]);
    host.vault = vault;
    assert_eq!(host.list_shares(), [0]);
}

#[test]
fn erasure_of_a_share_destroys_the_keys_of_a_lost_disk_but_not_of_another_validator() {
    let vault = MemoryVault::default();
    let [lost, other] = [0, 1].map(|transport_key| Host { transport_key, ..Host::new(&vault) });
    for host in [&lost, &other] {
        write_share(&host.start_node(Wrapping::Enabled).unwrap(), 0).unwrap();
    }
    let replacement = Host::new(&vault);
    let secrets = replacement.start_node(Wrapping::Enabled).unwrap();
    (1..3).for_each(|index| write_share(&secrets, index).unwrap());
    secrets.erase_secret(&format_name(1)).unwrap();
    assert_eq!([&lost, &other, &replacement].map(Host::list_shares), [vec![], vec![0], vec![2]]);
}

#[test]
fn running_node_outlasts_a_failing_vault_and_replaces_its_lost_keys() {
    let host = Host::new(&MemoryVault::default());
    let secrets = host.start_node(Wrapping::Enabled).unwrap();
    write_share(&secrets, 0).unwrap();
    for step_count in 0..8 {
        *host.vault.0.lock() = VaultState { remaining_steps: Some(step_count), ..VaultState::default() };
        secrets.repair_secrets().unwrap();
        assert!(secrets.is_vault_failing(), "after {step_count} steps");
    }
    host.vault.0.lock().remaining_steps = None;
    secrets.repair_secrets().unwrap();
    assert!(!secrets.is_vault_failing());
    assert_eq!(host.list_shares(), [0]);
}

/// A volume that was unmounted for a while does this.
#[test]
fn vault_that_returns_to_its_earlier_keys_costs_no_share() {
    let host = Host::new(&MemoryVault::default());
    let secrets = host.start_node(Wrapping::Enabled).unwrap();
    write_share(&secrets, 0).unwrap();
    let earlier_keys = std::mem::take(&mut host.vault.0.lock().keys);
    secrets.repair_secrets().unwrap();
    host.vault.0.lock().keys = earlier_keys;
    secrets.repair_secrets().unwrap();
    assert_eq!(host.list_shares(), [0]);
}

/// A failed write stops the node, whose memory then holds the only copy of each share.
#[test]
fn vault_that_is_cleared_during_a_write_costs_no_share() {
    for call_count in 0..3 {
        let host = Host::new(&MemoryVault::default());
        let secrets = host.start_node(Wrapping::Enabled).unwrap();
        write_share(&secrets, 0).unwrap();
        host.vault.0.lock().calls_until_clearing = Some(call_count);
        secrets.retry_on_vault_failure(|| write_share(&secrets, 1)).unwrap();
        secrets.repair_secrets().unwrap();
        assert_eq!(host.list_shares(), [0, 1], "cleared after {call_count} calls");
    }
}

#[test]
fn vault_that_ignores_changes_confirms_no_write_and_no_erasure() {
    let host = Host::new(&MemoryVault::default());
    let secrets = host.start_node(Wrapping::Enabled).unwrap();
    write_share(&secrets, 0).unwrap();
    host.vault.0.lock().ignores_changes = true;
    assert!(write_share(&secrets, 1).unwrap_err().to_string().contains("did not keep the new key"));
    assert!(secrets.erase_secret(&format_name(0)).unwrap_err().to_string().contains("still lists"));
}
