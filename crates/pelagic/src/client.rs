//! `pelagic get`, `pelagic watch` and `pelagic status`.

use std::io::{Write, stdout};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::{Args, ValueEnum};
use pelagic_certificate::{FinalCertificate, TrustAnchor, encode_hex};
use pelagic_client::{
    Client, ClientError, ClientOptions, Endpoint, EndpointError, Freshness, MAX_MIN_INTERVAL, RoundOutcome,
    Watcher,
};
use pelagic_crypto::sha256::compute_sha256;
use pelagic_devnet::deployment::{ANCHOR_FILE, MANIFEST_FILE};
use pelagic_devnet::files::encode_json;
use pelagic_devnet::manifest::Manifest;
use pelagic_node::OPERATOR_ADDRESS;
use pelagic_node::files::{read_anchor_file, read_json_file};
use serde_json::Value;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::timeout;

use crate::devnet::DEFAULT_DIRECTORY;
use crate::exit::UsageContext;
use crate::progress::{describe_ceremony, describe_certificate};
use crate::runtime::listen_for_shutdown;

/// A proxy leaves a hung relay after up to 4 s, and the next one may need as long.
const STATUS_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the first server is the only one asked for its status.
const STATUS_HEDGE_DELAY: Duration = Duration::from_millis(500);
/// How long `get` waits for a status after the latest certificate.
const STALL_CHECK_TIMEOUT: Duration = Duration::from_millis(100);
/// A pause that exceeds the chain's longest normal one by this much is a stall.
const STALL_DURATION: Duration = Duration::from_secs(5);

#[derive(Args, Clone)]
pub struct ServerArguments {
    /// A node or relay; repeat it for redundancy [default: the nodes of the devnet in --directory]
    #[arg(
        long = "url",
        value_name = "URL",
        env = "PELAGIC_URL",
        hide_env_values = true,
        value_delimiter = ','
    )]
    urls: Vec<Endpoint>,
    /// A devnet's directory, which supplies the defaults
    #[arg(long, value_name = "DIR", default_value = DEFAULT_DIRECTORY)]
    directory: PathBuf,
}

#[derive(Args, Clone)]
struct ClientArguments {
    /// The trust anchor [default: that of the devnet in --directory]
    #[arg(long, value_name = "FILE", env = "PELAGIC_ANCHOR")]
    anchor: Option<PathBuf>,
    #[command(flatten)]
    servers: ServerArguments,
    /// Stores the highest height seen, so that `latest` never decreases [default: in the user's state directory]
    #[arg(long, value_name = "FILE")]
    high_water_mark: Option<PathBuf>,
    /// Exit with code 3 if the round of the latest certificate was due longer ago than this, or is far in the future
    // `ClientOptions::freshness` says why it is off (journal/design/endpoint-redundancy.md).
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u64).range(1..))]
    max_age_ms: Option<u64>,
    /// For --max-age-ms: the Unix time of round 0 [default: that of the devnet in --directory]
    #[arg(long, value_name = "MS", requires_all = ["max_age_ms", "round_interval_ms"])]
    genesis_time_ms: Option<u64>,
    /// For --max-age-ms: the time between rounds [default: that of the devnet in --directory]
    #[arg(long, value_name = "MS", requires = "genesis_time_ms", value_parser = clap::value_parser!(u64).range(1..))]
    round_interval_ms: Option<u64>,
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

#[derive(Args, Clone)]
pub struct WatchArguments {
    /// The first height [default: the latest]
    #[arg(long, value_name = "HEIGHT")]
    from: Option<u64>,
    /// Skip heights: print only the latest certificate, and never go backward
    #[arg(long, conflicts_with = "from")]
    latest: bool,
    /// For --latest: download at most one certificate in this time [default: 0]
    #[arg(long, value_name = "MS", requires = "latest", value_parser = clap::value_parser!(u64).range(..=MAX_MIN_INTERVAL.as_millis() as u64))]
    min_interval_ms: Option<u64>,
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
    /// Returns the first answer to `/v1/{name}`, with its server.
    pub fn fetch_document(&self, name: &str) -> Result<(Endpoint, Value)> {
        run_requests(fetch_first_document(self.list_endpoints()?, name))
    }

    /// Reads `anchor_path`, or else the trust anchor of the devnet.
    pub fn select_anchor(&self, anchor_path: Option<&Path>) -> Result<TrustAnchor> {
        select_anchor(anchor_path, &self.directory)
    }

    pub fn list_endpoints(&self) -> Result<Vec<Endpoint>> {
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
        self.servers.select_anchor(self.anchor.as_deref())
    }

    fn create_client(&self, anchor: &TrustAnchor, endpoints: Vec<Endpoint>) -> Result<Client> {
        let path = match &self.high_water_mark {
            Some(path) => path.clone(),
            None => locate_high_water_mark(anchor).context("no default for --high-water-mark")?,
        };
        let freshness = self.select_freshness().mark_usage_error()?;
        let options =
            ClientOptions { high_water_mark_path: Some(path), freshness, ..ClientOptions::default() };
        Client::new(anchor.clone(), endpoints, options).mark_usage_error()
    }

    fn select_freshness(&self) -> Result<Option<Freshness>> {
        let Some(max_age) = self.max_age_ms.map(Duration::from_millis) else { return Ok(None) };
        let hint = "--max-age-ms needs --genesis-time-ms and --round-interval-ms";
        let (genesis_time_ms, round_interval_ms) = match self.genesis_time_ms.zip(self.round_interval_ms) {
            Some(schedule) => schedule,
            // The schedule of a devnet does not apply to another trust anchor.
            None if self.anchor.is_some() => bail!(hint),
            None => {
                let manifest: Manifest =
                    read_json_file(&self.servers.directory.join(MANIFEST_FILE)).context(hint)?;
                (manifest.genesis_time_ms.context(hint)?, manifest.round_interval_ms)
            }
        };
        Ok(Some(Freshness { genesis_time_ms, round_interval_ms, max_age }))
    }
}

impl WatchArguments {
    fn create_watcher(
        &self,
        anchor: &TrustAnchor,
        endpoints: &[Endpoint],
        from: Option<u64>,
    ) -> Result<Watcher> {
        let client = self.client.create_client(anchor, endpoints.to_vec())?;
        let min_interval = Duration::from_millis(self.min_interval_ms.unwrap_or(0));
        Ok(if self.latest { client.watch_latest(min_interval)? } else { client.watch(from) })
    }
}

/// Runs `future`, and then abandons its requests: a name lookup can block for many seconds.
pub fn run_requests<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let result = runtime.block_on(future);
    runtime.shutdown_background();
    result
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

/// Returns for how long the unsigned `status` has had `height` as its final one, if that is abnormal.
fn find_stall_duration(status: &Value, height: u64) -> Option<Duration> {
    let [age, max_block_interval] = ["final_age_ms", "max_block_interval_ms"]
        .map(|field| Duration::from_millis(status[field].as_u64().unwrap_or(0)));
    (status["final_height"] == height && age > max_block_interval + STALL_DURATION).then_some(age)
}

pub fn run_get(arguments: &GetArguments) -> Result<()> {
    let anchor = arguments.client.read_anchor()?;
    let certificate = run_requests(async {
        let endpoints = arguments.client.servers.list_endpoints()?;
        let client = arguments.client.create_client(&anchor, endpoints.clone())?;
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
            (None, HeightChoice::Latest) => {
                let status = tokio::spawn(fetch_first_document(endpoints, "status"));
                let latest = client.get_latest().await?;
                if let Ok(Ok(Ok((endpoint, status)))) = timeout(STALL_CHECK_TIMEOUT, status).await
                    && let Some(age) = find_stall_duration(&status, latest.body.height)
                {
                    let (height, seconds) = (latest.body.height, age.as_secs());
                    tracing::warn!(
                        "{endpoint} reports no height after {height} for {seconds} s: the chain has stalled, or the server \
                         is stale. `pelagic status` shows why, and --max-age-ms makes this an error"
                    );
                }
                Ok(latest)
            }
        }
    })?;
    print_certificate(&certificate, &anchor, arguments.format)
}

pub fn run_watch(arguments: &WatchArguments) -> Result<()> {
    let (anchor, arguments) = (arguments.client.read_anchor()?, arguments.clone());
    run_requests(async {
        let shutdown = listen_for_shutdown()?;
        // Standard output and standard error can block, so the thread that awaits the signal writes to neither.
        let output = spawn_blocking(move || run_requests(print_stream(&arguments, &anchor)));
        tokio::select! {
            result = output => result?,
            () = shutdown => Ok(()),
        }
    })
}

async fn print_stream(arguments: &WatchArguments, anchor: &TrustAnchor) -> Result<()> {
    let mut endpoints = arguments.client.servers.list_endpoints()?;
    let mut next_height = arguments.from;
    let mut watcher = arguments.create_watcher(anchor, &endpoints, next_height)?;
    let mut remaining_count = arguments.count.unwrap_or(u64::MAX);
    let mut has_printed = false;
    while remaining_count > 0 {
        match watcher.next_certificate().await {
            // A new newest-only watcher starts at the latest height, which may have been printed.
            Ok(certificate) if Some(certificate.body.height) < next_height => {}
            Ok(certificate) => {
                print_certificate(&certificate, anchor, arguments.format)?;
                next_height = Some(certificate.body.height + 1);
                remaining_count -= 1;
                has_printed = true;
            }
            Err(error) if !is_transient(&error, has_printed) => return Err(error.into()),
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
                    watcher = arguments.create_watcher(anchor, &endpoints, next_height)?;
                }
            }
        }
    }
    Ok(())
}

/// Returns whether some endpoint may deliver later. One that lies cannot end the watch by itself.
/// `has_printed` shows that the URLs and the anchor are right.
fn is_transient(error: &ClientError, has_printed: bool) -> bool {
    let mut causes = error.get_failures().iter().map(|(_, cause)| cause);
    causes.any(|cause| match cause {
        _ if has_printed => true,
        EndpointError::Stale { .. } => true,
        EndpointError::NoRootCertificates | EndpointError::Status { status: 401, .. } => false,
        _ => !cause.is_invalid_response() && cause.get_code() != Some("unknown_path"),
    })
}

/// Repeats a request that only an operator may make from [`OPERATOR_ADDRESS`], which an explicit `operator_networks` may lack.
async fn fetch_json(endpoint: &Endpoint, path: &str) -> Result<Value, EndpointError> {
    match endpoint.fetch_json(path, STATUS_TIMEOUT).await {
        Err(refusal) if refusal.get_code() == Some("operators_only") => {
            let endpoint = endpoint.clone().bind_source_address(OPERATOR_ADDRESS);
            endpoint.fetch_json(path, STATUS_TIMEOUT).await.map_err(|error| match error {
                EndpointError::Status { .. } => error,
                // That address reaches no other host.
                _ => refusal,
            })
        }
        result => result,
    }
}

async fn fetch_first_document(endpoints: Vec<Endpoint>, name: &str) -> Result<(Endpoint, Value)> {
    let mut requests = JoinSet::new();
    for (index, endpoint) in endpoints.into_iter().enumerate() {
        let path = format!("/v1/{name}");
        requests.spawn(async move {
            tokio::time::sleep(if index == 0 { Duration::ZERO } else { STATUS_HEDGE_DELAY }).await;
            (fetch_json(&endpoint, &path).await, endpoint)
        });
    }
    let mut last_error = anyhow::anyhow!("the devnet has no nodes");
    while let Some(response) = requests.join_next().await {
        match response? {
            (Ok(document), endpoint) => return Ok((endpoint, document)),
            (Err(error), endpoint) => {
                last_error = anyhow::Error::from(error).context(format!("no {name} from {endpoint}"))
            }
        }
    }
    Err(last_error)
}

/// The server is not trusted, so its `text` must not control the terminal.
pub fn replace_control_characters(text: &str) -> String {
    text.replace(char::is_control, "\u{fffd}")
}

/// Returns the lines that show one field of a status.
fn describe_status_value(value: &Value) -> Vec<String> {
    let line = match (value, serde_json::from_value(value.clone()), &value["code"], &value["message"]) {
        (Value::Array(items), ..) if items.iter().any(Value::is_object) => {
            return items.iter().flat_map(describe_status_value).collect();
        }
        (_, Ok(ceremony), ..) => describe_ceremony(&ceremony),
        (.., Value::String(code), Value::String(message)) => format!("{code}: {message}"),
        (Value::Null, ..) => "-".into(),
        (Value::String(text), ..) => text.clone(),
        _ => value.to_string(),
    };
    vec![line]
}

pub fn run_status(arguments: &StatusArguments) -> Result<()> {
    let (endpoint, status) = arguments.servers.fetch_document("status")?;
    // Another server's document may quote the URL's credentials.
    let fields = status
        .as_object()
        .filter(|fields| fields.contains_key("state") || fields.contains_key("problems"))
        .with_context(|| format!("the answer of {endpoint} is not a status: it has no `state`"))?;
    let mut output = stdout().lock();
    if arguments.json {
        return Ok(output.write_all(&encode_json(&status))?);
    }
    writeln!(output, "{:<22}{endpoint}", "url")?;
    for (name, value) in fields {
        for text in describe_status_value(value) {
            writeln!(output, "{}", replace_control_characters(&format!("{name:<21} {text}")))?;
        }
    }
    Ok(())
}
