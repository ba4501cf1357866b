//! `pelagic get`, `pelagic watch` and `pelagic status`.

use std::io::{Write, stdout};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::{Args, ValueEnum};
use pelagic_certificate::{FinalCertificate, TrustAnchor, encode_hex};
use pelagic_client::{Client, ClientError, ClientOptions, Endpoint, EndpointError, RoundOutcome};
use pelagic_crypto::sha256::compute_sha256;
use pelagic_devnet::deployment::{ANCHOR_FILE, MANIFEST_FILE};
use pelagic_devnet::files::encode_json;
use pelagic_devnet::manifest::Manifest;
use pelagic_node::files::{read_anchor_file, read_json_file};
use serde_json::Value;

use crate::devnet::DEFAULT_DIRECTORY;
use crate::exit::UsageContext;
use crate::progress::{describe_ceremony, describe_certificate};
use crate::runtime::{listen_for_shutdown, run_future};

const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Args)]
struct ServerArguments {
    /// A node or relay; repeat it to fail over [default: the nodes of the devnet in --directory]
    #[arg(long = "url", value_name = "URL", env = "PELAGIC_URL", value_delimiter = ',')]
    urls: Vec<Endpoint>,
    /// A devnet's directory, which supplies the defaults
    #[arg(long, value_name = "DIR", default_value = DEFAULT_DIRECTORY)]
    directory: PathBuf,
}

#[derive(Args)]
struct ClientArguments {
    /// The trust anchor [default: that of the devnet in --directory]
    #[arg(long, value_name = "FILE", env = "PELAGIC_ANCHOR")]
    anchor: Option<PathBuf>,
    #[command(flatten)]
    servers: ServerArguments,
    /// Stores the highest height seen, so that `latest` never decreases [default: in the user's state directory]
    #[arg(long, value_name = "FILE")]
    high_water_mark: Option<PathBuf>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Format {
    /// A one-line summary
    Text,
    /// The JSON of the client API, on one line
    Json,
    /// The final certificate as hex
    Hex,
    /// The final certificate as bytes
    Binary,
}

#[derive(Args)]
pub struct GetArguments {
    /// A height, or `latest`
    #[arg(value_name = "HEIGHT", default_value = "latest", value_parser = parse_height)]
    height: HeightChoice,
    /// Fetch the certificate of this round instead
    #[arg(long, conflicts_with = "height")]
    round: Option<u64>,
    /// How to print the certificate
    #[arg(long, default_value = "json")]
    format: Format,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(Clone, Copy)]
enum HeightChoice {
    Latest,
    Exact(u64),
}

fn parse_height(text: &str) -> Result<HeightChoice> {
    if text == "latest" {
        return Ok(HeightChoice::Latest);
    }
    Ok(HeightChoice::Exact(text.parse().context("expected a height or `latest`")?))
}

#[derive(Args)]
pub struct WatchArguments {
    /// The first height [default: the latest]
    #[arg(long, value_name = "HEIGHT")]
    from: Option<u64>,
    /// Exit after this many certificates
    #[arg(long, value_name = "COUNT")]
    count: Option<u64>,
    /// How to print each certificate
    #[arg(long, default_value = "text")]
    format: Format,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(Args)]
pub struct StatusArguments {
    #[command(flatten)]
    servers: ServerArguments,
    /// Print the JSON of /v1/status
    #[arg(long)]
    json: bool,
}

impl ServerArguments {
    fn list_endpoints(&self) -> Result<Vec<Endpoint>> {
        if !self.urls.is_empty() {
            return Ok(self.urls.clone());
        }
        let manifest = read_json_file::<Manifest>(&self.directory.join(MANIFEST_FILE));
        let manifest = manifest.context("pass --url, or the --directory of a devnet").mark_usage_error()?;
        Ok(manifest.nodes.iter().map(|node| node.client_url.parse()).collect::<Result<_, _>>()?)
    }
}

/// Reads `anchor_path`, or else the trust anchor of the devnet in `directory`.
pub fn select_anchor(anchor_path: Option<&Path>, directory: &Path) -> Result<TrustAnchor> {
    match anchor_path {
        Some(path) => read_anchor_file(path).mark_usage_error(),
        None => read_anchor_file(&directory.join(ANCHOR_FILE))
            .context("pass --anchor, or the --directory of a devnet that has finished its genesis ceremony")
            .mark_usage_error(),
    }
}

impl ClientArguments {
    fn read_anchor(&self) -> Result<TrustAnchor> {
        select_anchor(self.anchor.as_deref(), &self.servers.directory)
    }

    fn create_client(&self, anchor: &TrustAnchor, endpoints: Vec<Endpoint>) -> Result<Client> {
        let path = match &self.high_water_mark {
            Some(path) => path.clone(),
            None => locate_high_water_mark(anchor).context("no default for --high-water-mark")?,
        };
        let options = ClientOptions { high_water_mark_path: Some(path), ..ClientOptions::default() };
        Ok(Client::new(anchor.clone(), endpoints, options)?)
    }
}

/// Returns a file of its own for each trust anchor.
fn locate_high_water_mark(anchor: &TrustAnchor) -> Result<PathBuf> {
    let directory =
        dirs::state_dir().or_else(dirs::data_local_dir).context("the user has no home directory")?;
    let anchor_hash = compute_sha256(anchor.to_json().as_bytes());
    Ok(directory.join(format!("pelagic/high-water-mark-{}", encode_hex(&anchor_hash[..16]))))
}

fn print_certificate(certificate: &FinalCertificate, anchor: &TrustAnchor, format: Format) -> Result<()> {
    let mut output = stdout().lock();
    match format {
        Format::Text => writeln!(output, "{}", describe_certificate(&certificate.body, None))?,
        Format::Json => writeln!(output, "{}", certificate.to_json(anchor.get_chain_id()))?,
        Format::Hex => writeln!(output, "{}", encode_hex(&certificate.encode()))?,
        Format::Binary => output.write_all(&certificate.encode())?,
    }
    Ok(output.flush()?)
}

pub fn run_get(arguments: &GetArguments) -> Result<()> {
    let anchor = arguments.client.read_anchor()?;
    let certificate = run_future(async {
        let client = arguments.client.create_client(&anchor, arguments.client.servers.list_endpoints()?)?;
        match (arguments.round, arguments.height) {
            (Some(round), _) => match client.get_round(round).await? {
                RoundOutcome::Certified(certificate) => Ok(certificate),
                RoundOutcome::Skipped => bail!("round {round} was skipped"),
                RoundOutcome::Pending => bail!("round {round} is pending"),
            },
            (None, HeightChoice::Exact(height)) => client
                .get_certificate(height)
                .await?
                .with_context(|| format!("height {height} is not final yet")),
            (None, HeightChoice::Latest) => Ok(client.get_latest().await?),
        }
    })?;
    print_certificate(&certificate, &anchor, arguments.format)
}

pub fn run_watch(arguments: &WatchArguments) -> Result<()> {
    let anchor = arguments.client.read_anchor()?;
    run_future(async {
        let shutdown = listen_for_shutdown()?;
        tokio::select! {
            result = print_stream(arguments, &anchor) => result,
            () = shutdown => Ok(()),
        }
    })
}

async fn print_stream(arguments: &WatchArguments, anchor: &TrustAnchor) -> Result<()> {
    let mut endpoints = arguments.client.servers.list_endpoints()?;
    let mut next_height = arguments.from;
    let mut watcher = arguments.client.create_client(anchor, endpoints.clone())?.watch(next_height);
    let mut remaining_count = arguments.count.unwrap_or(u64::MAX);
    while remaining_count > 0 {
        match watcher.next_certificate().await {
            Ok(certificate) => {
                print_certificate(&certificate, anchor, arguments.format)?;
                next_height = Some(certificate.body.height + 1);
                remaining_count -= 1;
            }
            Err(error) if !is_transient(&error) => return Err(error.into()),
            Err(error) => {
                tracing::warn!("retrying: {error}");
                // The nodes of a devnet are replaced over time.
                let current_endpoints = arguments.client.servers.list_endpoints()?;
                if !current_endpoints
                    .iter()
                    .map(Endpoint::to_string)
                    .eq(endpoints.iter().map(Endpoint::to_string))
                {
                    endpoints = current_endpoints;
                    watcher = arguments.client.create_client(anchor, endpoints.clone())?.watch(next_height);
                }
            }
        }
    }
    Ok(())
}

/// Returns whether some endpoint may deliver later. One that lies cannot end the watch by itself.
fn is_transient(error: &ClientError) -> bool {
    let mut causes = error.get_failures().iter().map(|(_, cause)| cause);
    causes.any(|cause| !cause.is_invalid_response() || matches!(cause, EndpointError::Stale { .. }))
}

pub fn run_status(arguments: &StatusArguments) -> Result<()> {
    let endpoints = arguments.servers.list_endpoints()?;
    let (endpoint, status) = run_future(async {
        let mut last_error = anyhow::anyhow!("the devnet has no nodes");
        for endpoint in endpoints {
            match endpoint.fetch_json("/v1/status", STATUS_TIMEOUT).await {
                Ok(status) => return Ok((endpoint, status)),
                Err(error) => {
                    last_error = anyhow::Error::from(error).context(format!("no status from {endpoint}"))
                }
            }
        }
        Err(last_error)
    })?;
    let mut output = stdout().lock();
    if arguments.json {
        return Ok(output.write_all(&encode_json(&status))?);
    }
    let fields =
        status.as_object().with_context(|| format!("the status of {endpoint} is not a JSON object"))?;
    writeln!(output, "{:<22}{endpoint}", "url")?;
    for (name, value) in fields {
        let text = match (value, serde_json::from_value(value.clone())) {
            (_, Ok(ceremony)) => describe_ceremony(&ceremony),
            (Value::Null, _) => "-".into(),
            (Value::String(text), _) => text.clone(),
            (value, _) => value.to_string(),
        };
        // The server is not trusted, so its text must not control the terminal.
        writeln!(output, "{}", format!("{name:<21} {text}").replace(char::is_control, "\u{fffd}"))?;
    }
    Ok(())
}
