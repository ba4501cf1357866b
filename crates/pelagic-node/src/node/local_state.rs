//! Reads a validator's files, and opens its data directory.

use std::ops::RangeInclusive;
use std::sync::Arc;

use pelagic_certificate::TrustAnchor;
use pelagic_history::History;
use pelagic_protocol::{Genesis, IdentityKeys, check_anchor};
use pelagic_storage::data_files::read_directory_id;
use pelagic_storage::{DataDirectory, Owner};

use crate::api::chain::ChainToken;
use crate::descriptors::raise_file_limit;
use crate::files::{
    IoContext, allow_missing, create_directory, get_parent_directory, read_anchor_file, restore_genesis_file,
    write_anchor_file,
};
use crate::identity_file::read_identity_file;
use crate::protection::{protect_secrets, refuse_unerasable_storage, refuse_volatile_storage};
use crate::sentries::keep_address_hidden;
use crate::{NodeConfig, NodeError};

/// What a validator's configuration refers to on its host.
pub(super) struct LocalState {
    pub(super) keys: Arc<IdentityKeys>,
    pub(super) token: ChainToken,
    pub(super) genesis: Arc<Genesis>,
    pub(super) owner: Owner,
    pub(super) file_limit: usize,
    pub(super) directory: Arc<DataDirectory>,
    pub(super) directory_id: String,
}

impl LocalState {
    /// Reads the credentials and the genesis file, and locks the data directory.
    pub(super) fn open(config: &NodeConfig) -> Result<Self, NodeError> {
        let name_key = NodeError::attribute_to_key;
        let [identity_path, token_path] = config.locate_credentials();
        let keys = Arc::new(read_identity_file(&identity_path).map_err(name_key("identity_file"))?);
        let token = ChainToken::read_file(&token_path).map_err(name_key("chain_token_file"))?;
        let validated_hash = DataDirectory::find_genesis_hash(&config.data_directory);
        let genesis = restore_genesis_file(&config.genesis_file, validated_hash);
        let genesis = Arc::new(genesis.map_err(name_key("genesis_file"))?);
        let owner = Owner { genesis_hash: genesis.hash, transport_key: keys.derive_peer_id() };
        let file_limit = raise_file_limit();

        create_directory(&config.data_directory).map_err(name_key("data_directory"))?;
        refuse_volatile_storage(config)?;
        let directory = Arc::new(DataDirectory::open(&config.data_directory, owner)?);
        refuse_unerasable_storage(config)?;
        protect_secrets(config)?;
        keep_address_hidden(config)?;
        let directory_id = read_directory_id(&config.data_directory)?;
        Ok(Self { keys, token, genesis, owner, file_limit, directory, directory_id })
    }
}

/// Returns the stored heights and the highest synced one, so that a corrupt highest record has the same effect whether
/// or not an earlier process has found it.
pub(super) fn list_startup_ranges(history: &History) -> Vec<RangeInclusive<u64>> {
    let lost_height =
        history.get_highest_synced_height().filter(|height| Some(*height) > history.get_highest_height());
    history.get_ranges().into_iter().chain(lost_height.map(|height| height..=height)).collect()
}

/// Returns the trust anchor, restores whichever of its two copies is missing, and opens the history.
pub(super) fn load_anchor(
    config: &NodeConfig,
    directory: &DataDirectory,
    genesis: &Genesis,
) -> Result<Option<TrustAnchor>, NodeError> {
    let name_key = NodeError::attribute_to_key("anchor_file");
    let anchor = match allow_missing(read_anchor_file(&config.anchor_file)).map_err(&name_key)? {
        Some(anchor) => anchor,
        None => {
            // A mistyped path must fail now, not after the ceremony.
            let parent = get_parent_directory(&config.anchor_file);
            std::fs::read_dir(parent).add_context("open", parent).map_err(&name_key)?;
            let Some(anchor) = directory.read_anchor()? else { return Ok(None) };
            write_anchor_file(&config.anchor_file, &anchor).map_err(&name_key)?;
            anchor
        }
    };
    // Checked before the data directory is bound to it, so that a wrong file can simply be replaced.
    check_anchor(genesis, &anchor)?;
    directory.bind_anchor(&anchor)?;
    Ok(Some(anchor))
}
