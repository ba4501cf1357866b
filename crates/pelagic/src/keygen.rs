//! `pelagic keygen`.

use std::io::{Write, stdout};
use std::net::SocketAddr;
use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use pelagic_crypto::random::RandomGenerator;
use pelagic_node::config::select_listen_address;
use pelagic_node::files::{
    allow_missing, create_chain_token, create_private_directory, delete_file, encode_json,
    get_parent_directory, path_exists, read_genesis_file, read_json_file, read_text_file,
    replace_file_for_owner,
};
use pelagic_node::first_start::FirstStart;
use pelagic_node::identity_file::{create_identity_file, read_identity_file};
use pelagic_node::{NodeConfig, create_random_generator};
use pelagic_protocol::types::identity::MAX_SEQUENCE;
use pelagic_protocol::{
    Hash, IdentityKeys, IdentityScope, LaunchKey, PeerId, PublicIdentity, check_peer_address, check_staker,
    is_valid_address,
};

use crate::exit::{UsageContext, print_notice};

const CONFIG_FILE: &str = "node.toml";
pub const PUBLIC_IDENTITY_FILE: &str = "public-identity.json";

#[derive(Args)]
pub struct KeygenArguments {
    /// Receives the secrets identity.json, first-start.json and chain-token, and public-identity.json and node.toml
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// Where the other validators reach this one [default with --reuse-keys: unchanged]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_peer_address, required_unless_present = "reuse_keys")]
    address: Option<String>,
    /// Sign for the chain of this genesis file, and install it in DIR [default: the installed one]
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// Sign for a chain that has no genesis file yet; only one that lists this identity accepts it [default if no genesis
    /// file is installed]
    #[arg(long, conflicts_with = "genesis")]
    founder: bool,
    /// The account that will register the identity with a staking contract; no other account's stake counts [default with
    /// --reuse-keys: unchanged]
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_staker)]
    staker: Option<Box<str>>,
    /// Sign no staker, for a chain without a staking contract. New keys for a running chain need this or --staker
    #[arg(long, conflicts_with = "staker")]
    no_staker: bool,
    /// A current member, which a new node.toml lists in `seeds`; repeat it for several
    #[arg(long = "seed", value_name = "HOST:PORT", value_parser = parse_peer_address)]
    seeds: Vec<String>,
    /// Keep the keys in the directory, and sign a new public identity: for a new address or staker
    #[arg(long)]
    reuse_keys: bool,
    /// The new identity's number, which must exceed that of each one that was registered with these keys [default: that of
    /// DIR/public-identity.json, plus 1]
    #[arg(long, value_name = "NUMBER", requires = "reuse_keys", value_parser = clap::value_parser!(u64).range(1..=MAX_SEQUENCE))]
    sequence: Option<u64>,
    /// With --reuse-keys, only recreate a missing node.toml and chain-token, and sign no new identity
    #[arg(long, requires = "reuse_keys", conflicts_with_all = ["genesis", "founder", "staker", "no_staker", "sequence"])]
    config_only: bool,
    /// The file of the keys, for a node that gets them from --credentials-directory [default: the identity_file of
    /// DIR/node.toml]
    #[arg(long, value_name = "FILE")]
    identity_file: Option<PathBuf>,
    /// Create a missing token in this file, which a new node.toml then names [default: the chain_token_file of DIR/node.toml]
    #[arg(long, value_name = "FILE")]
    chain_token_file: Option<PathBuf>,
}

/// The files that the node of a directory reads.
struct NodePaths {
    /// The node reads `first-start.json` beside it, wherever `--identity-file` is.
    identity: PathBuf,
    genesis: PathBuf,
    chain_token: PathBuf,
}

/// The fields of the new identity, but for its address and launch key.
struct SignedFields {
    /// `None` for a founder.
    genesis_hash: Option<Hash>,
    staker: Option<Box<str>>,
    sequence: u64,
}

fn parse_peer_address(address: &str) -> Result<String> {
    ensure!(is_valid_address(address), "expected HOST:PORT with a port from 1 to 65535");
    check_peer_address(address)?;
    Ok(address.to_owned())
}

fn parse_staker(account: &str) -> Result<Box<str>> {
    let account = account.trim();
    check_staker(account)?;
    Ok(account.into())
}

pub fn run_keygen(arguments: &KeygenArguments) -> Result<()> {
    let mut unpublished_keys = Vec::new();
    let result = write_validator_files(arguments, &mut unpublished_keys);
    // No public identity names these keys, and they would make the next run fail.
    unpublished_keys.iter().for_each(|path| drop(delete_file(path)));
    result
}

/// After a failure, `unpublished_keys` lists the key files of a new validator that this call has created.
fn write_validator_files(arguments: &KeygenArguments, unpublished_keys: &mut Vec<PathBuf>) -> Result<()> {
    let public_path = arguments.directory.join(PUBLIC_IDENTITY_FILE);
    let previous: Option<PublicIdentity> = match arguments.reuse_keys {
        true => allow_missing(read_json_file(&public_path)).mark_usage_error()?,
        false => None,
    };
    let address = arguments.address.as_ref().or(previous.as_ref().map(|previous| &previous.address));
    let address = address
        .with_context(|| format!("{} is missing, so --address is required", public_path.display()))
        .and_then(|address| parse_peer_address(address))
        .mark_usage_error()?;
    let config = build_config(arguments, &address)?;
    let config_path = arguments.directory.join(CONFIG_FILE);
    if !arguments.seeds.is_empty() && config_path.exists() {
        return Err(anyhow!("{} exists; edit its `seeds` instead of passing --seed", config_path.display()))
            .mark_usage_error();
    }
    let paths = locate_node_files(&arguments.directory, &config).mark_usage_error()?;
    let fields = (!arguments.config_only).then(|| select_signed_fields(arguments, &paths, previous.as_ref()));
    let fields = fields.transpose().mark_usage_error()?;

    let (secret_path, rng) =
        (arguments.identity_file.as_ref().unwrap_or(&paths.identity), &mut create_random_generator());
    let keys = if arguments.reuse_keys {
        read_reused_keys(secret_path, previous.as_ref(), &public_path).mark_usage_error()?
    } else {
        let first_start_path = FirstStart::locate_file(&paths.identity);
        for path in [secret_path, &paths.identity, &first_start_path] {
            ensure!(!path.exists(), "{} exists, and keygen never overwrites a key", path.display());
        }
        let keys = IdentityKeys::generate(rng);
        create_private_directory(&arguments.directory)?;
        create_identity_file(secret_path, &keys)?;
        unpublished_keys.extend([secret_path.clone(), first_start_path]);
        keys
    };
    write_missing_files(arguments, &config, &paths, rng)?;
    let Some(SignedFields { genesis_hash, staker, sequence }) = fields else { return Ok(()) };
    let scope = prepare_first_start(
        &paths.identity,
        keys.derive_peer_id(),
        genesis_hash,
        !arguments.reuse_keys,
        rng,
    )?;
    let identity = keys.sign_identity(address, scope, staker, sequence);
    replace_file_for_owner(&public_path, &encode_json(&identity))?;
    unpublished_keys.clear();
    print_next_steps(arguments, secret_path, &paths, &identity);
    Ok(stdout().write_all(&encode_json(&identity))?)
}

/// Takes the paths from the `node.toml` in `directory`, or else from `new_config`.
fn locate_node_files(directory: &Path, new_config: &NodeConfig) -> Result<NodePaths> {
    let [identity, genesis, chain_token] =
        match allow_missing(NodeConfig::load(&directory.join(CONFIG_FILE)))? {
            Some(existing) => [existing.identity_file, existing.genesis_file, existing.chain_token_file],
            None => [&new_config.identity_file, &new_config.genesis_file, &new_config.chain_token_file]
                .map(|path| directory.join(path)),
        };
    Ok(NodePaths { identity, genesis, chain_token })
}

fn select_signed_fields(
    arguments: &KeygenArguments,
    paths: &NodePaths,
    previous: Option<&PublicIdentity>,
) -> Result<SignedFields> {
    let genesis_hash = select_chain(arguments, &paths.genesis, previous)?;
    let public_path = arguments.directory.join(PUBLIC_IDENTITY_FILE);
    let staker = match previous {
        _ if arguments.staker.is_some() || arguments.no_staker => arguments.staker.clone(),
        Some(previous) => previous.staker.clone(),
        None if arguments.reuse_keys => {
            bail!("{} is missing, so --staker or --no-staker is required", public_path.display())
        }
        None if genesis_hash.is_some() => {
            bail!("a joiner needs --staker ACCOUNT, or --no-staker if the chain has no staking contract")
        }
        None => None,
    };
    let previous_sequence = previous.map(|previous| previous.get_sequence().unwrap_or(0));
    let sequence = match (arguments.sequence, previous_sequence) {
        (Some(sequence), Some(previous)) if sequence <= previous => {
            bail!("--sequence {sequence} does not exceed {previous}, that of {}", public_path.display())
        }
        (Some(sequence), _) => sequence,
        (None, Some(previous)) if previous >= MAX_SEQUENCE => {
            bail!("sequence {previous} cannot rise; make new keys")
        }
        (None, Some(previous)) => previous + 1,
        (None, None) if arguments.reuse_keys => bail!(
            "{} is missing, so --sequence is required; it must exceed that of each identity that was registered with these keys",
            public_path.display()
        ),
        (None, None) => 1,
    };
    Ok(SignedFields { genesis_hash, staker, sequence })
}

/// Returns the genesis hash to sign, or `None` for a founder.
fn select_chain(
    arguments: &KeygenArguments,
    installed_path: &Path,
    previous: Option<&PublicIdentity>,
) -> Result<Option<Hash>> {
    if arguments.founder {
        return Ok(None);
    }
    let installed_hash = allow_missing(read_genesis_file(installed_path))?.map(|genesis| genesis.hash);
    let Some(path) = &arguments.genesis else {
        ensure!(
            installed_hash.is_some()
                || !arguments.reuse_keys
                || previous.is_some_and(|previous| previous.genesis_hash.is_none()),
            "{} is missing, so --genesis or --founder is required",
            installed_path.display()
        );
        return Ok(installed_hash);
    };
    let hash = read_genesis_file(path)?.hash;
    ensure!(
        installed_hash.is_none_or(|installed_hash| installed_hash == hash),
        "{} is the genesis file of another chain than {}; use a directory of its own for each chain",
        installed_path.display(),
        path.display()
    );
    Ok(Some(hash))
}

/// Refuses a `previous` identity of other keys, whose address, staker and sequence say nothing about these.
fn read_reused_keys(
    key_path: &Path,
    previous: Option<&PublicIdentity>,
    public_path: &Path,
) -> Result<IdentityKeys> {
    let keys = read_identity_file(key_path)?;
    ensure!(
        previous.is_none_or(|previous| previous.get_keys() == keys.derive_public_keys()),
        "{} belongs to other keys than {}; if those keys are unused, delete it and their first-start.json",
        public_path.display(),
        key_path.display()
    );
    Ok(keys)
}

/// Creates the chain token, `node.toml` and the genesis file, each unless it exists.
fn write_missing_files(
    arguments: &KeygenArguments,
    config: &NodeConfig,
    paths: &NodePaths,
    rng: &mut RandomGenerator,
) -> Result<()> {
    // A host that keeps its keys elsewhere does so with its token too.
    let needs_token = !arguments.reuse_keys || arguments.identity_file.is_none();
    if let Some(token_path) =
        arguments.chain_token_file.as_ref().or(needs_token.then_some(&paths.chain_token))
    {
        match token_path.try_exists() {
            Ok(true) => {}
            Ok(false) if get_parent_directory(token_path).is_dir() => create_chain_token(token_path, rng)?,
            // The directory may be one that only the service can see.
            _ => print_notice(&format!(
                "No token was created, because the directory of {} is missing or inaccessible. The node needs that file.",
                token_path.display()
            )),
        }
    }
    let config_path = arguments.directory.join(CONFIG_FILE);
    if !path_exists(&config_path)? {
        replace_file_for_owner(&config_path, config.encode_toml().as_bytes())?;
        if arguments.reuse_keys {
            print_notice(&format!(
                "{} has the defaults. Before a start, restore each setting that the lost one had, above all data_directory, \
                 sentries and wrapping_key_command.",
                config_path.display()
            ));
        }
    }
    if let Some(genesis_path) = &arguments.genesis
        && !path_exists(&paths.genesis)?
    {
        replace_file_for_owner(&paths.genesis, read_text_file(genesis_path)?.as_bytes())?;
    }
    Ok(())
}

/// Writes the secrets that a first start needs beside `identity_path`, and returns the scope to sign. A launch key that no
/// node has taken over stays, since a genesis file may list it.
fn prepare_first_start(
    identity_path: &Path,
    transport_key: PeerId,
    genesis_hash: Option<Hash>,
    has_new_keys: bool,
    rng: &mut RandomGenerator,
) -> Result<IdentityScope> {
    if let Some(genesis_hash) = genesis_hash {
        // Used keys get their floor from the committee (M4).
        if has_new_keys {
            FirstStart::generate(transport_key, false, true, rng).write_to(identity_path)?;
        }
        return Ok(IdentityScope::Chain(genesis_hash));
    }
    let launch_key = match FirstStart::read_from(identity_path)? {
        Some(file) if file.is_foreign(transport_key) => bail!(
            "{} belongs to other keys; erase it if they are unused",
            FirstStart::locate_file(identity_path).display()
        ),
        Some(FirstStart { launch_key: Some(launch_key), .. }) => launch_key,
        unused => {
            let first_start = FirstStart::generate(
                transport_key,
                true,
                has_new_keys || unused.is_some_and(|file| file.has_new_keys),
                rng,
            );
            first_start.write_to(identity_path)?;
            first_start.launch_key.expect("a founder has a launch key")
        }
    };
    Ok(IdentityScope::Founder(LaunchKey::from_secret(&launch_key)))
}

fn print_next_steps(
    arguments: &KeygenArguments,
    secret_path: &Path,
    paths: &NodePaths,
    identity: &PublicIdentity,
) {
    if !arguments.reuse_keys {
        print_notice(&format!(
            "Back up {} in encrypted form. Share only {PUBLIC_IDENTITY_FILE}.",
            secret_path.display()
        ));
    }
    let first_start_path = FirstStart::locate_file(&paths.identity);
    if first_start_path.exists() {
        print_notice(&format!(
            "Never copy {}: the node moves it into its data directory.",
            first_start_path.display()
        ));
    }
    print_notice(&match identity.genesis_hash {
        Some(hash) => format!("The identity is valid on the chain with the genesis {hash}. Register it there."),
        None => "This is a founder's identity, which only a genesis file can list. To join a running chain, sign another \
                 with --reuse-keys --genesis FILE."
            .into(),
    });
    if identity.staker.is_none() && !arguments.no_staker {
        print_notice(
            "It names no staker, so no stake on it counts. For a staking contract, sign another with --reuse-keys --staker ACCOUNT.",
        );
    }
}

/// Listens for peers on the port of `address`, and puts the two APIs on the next ports, on loopback.
fn build_config(arguments: &KeygenArguments, address: &str) -> Result<NodeConfig> {
    let (host, port) = address.rsplit_once(':').context("--address has no port")?;
    let port: u16 = port.parse()?;
    let mut defaults = NodeConfig::default();
    if let Some(token_path) = &arguments.chain_token_file {
        // The node resolves a relative path against the directory of its configuration.
        let token_path = path::absolute(token_path)?;
        let token_path =
            token_path.strip_prefix(path::absolute(&arguments.directory)?).unwrap_or(&token_path);
        defaults.chain_token_file =
            token_path.to_str().context("--chain-token-file is not UTF-8").mark_usage_error()?.into();
    }
    let select_address = |offset, default: SocketAddr| {
        port.checked_add(offset).map_or(default, |port| SocketAddr::new(default.ip(), port))
    };
    Ok(NodeConfig {
        peer_listen: select_listen_address(host.trim_matches(['[', ']']), port),
        client_listen: select_address(1, defaults.client_listen),
        chain_listen: select_address(2, defaults.chain_listen),
        seeds: arguments.seeds.clone(),
        ..defaults
    })
}
