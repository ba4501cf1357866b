//! What the first host decides for all: the start of the chain, the targets of faults with a `count`, and the start of those with `at_phase`.

use std::{sync::Arc, time::Duration};

use anyhow::{Context as _, Result};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};

use super::{
    context::{Context, REQUEST_TIMEOUT},
    status::Status,
    targets::TargetResolver,
};
use crate::record::{Event, get_time_ms};

/// The time from the end of the genesis to round 0, in which relays start.
const CHAIN_START_DELAY_MS: u64 = 2_000;
/// The same on several hosts, each of which must learn of it.
const DISTRIBUTED_START_DELAY_MS: u64 = 7_000;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A question to the first host.
#[derive(Deserialize, Serialize)]
pub enum Query {
    /// When round 0 is due. It fails until that is decided.
    ChainStart,
    /// The selection for `occurrence` of the scenario's fault number `fault`.
    Targets { fault: usize, occurrence: usize },
}

/// Answers the other hosts. Returns at once if none will ask this one.
pub async fn serve_queries(context: Arc<Context>, resolver: Arc<TargetResolver>) -> Result<()> {
    if !context.is_first_host() || context.layout.addresses.len() == 1 {
        return Ok(());
    }
    let plan = &context.layout.plan;
    let address = plan.hosts[0].get_listen_address(plan.get_supervisor_port(&plan.hosts[0]));
    let listener = TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
    loop {
        let (mut stream, _) = listener.accept().await?;
        let (context, resolver) = (Arc::clone(&context), Arc::clone(&resolver));
        tokio::spawn(async move {
            let answer = match read_json(&mut stream).await? {
                Query::ChainStart => serde_json::to_vec(&context.chain_start_ms.get())?,
                Query::Targets { fault, occurrence } => {
                    serde_json::to_vec(&resolver.answer_query(fault, occurrence).await?)?
                }
            };
            anyhow::Ok(stream.write_all(&answer).await?)
        });
    }
}

/// Returns the first host's answer to `query`.
pub async fn ask_first_host<Answer: DeserializeOwned>(context: &Context, query: &Query) -> Result<Answer> {
    let plan = &context.layout.plan;
    let address = plan.hosts[0].format_address(plan.get_supervisor_port(&plan.hosts[0]));
    let exchange = async {
        let mut stream = TcpStream::connect(address).await?;
        stream.write_all(&serde_json::to_vec(query)?).await?;
        stream.shutdown().await?;
        read_json(&mut stream).await
    };
    // After a few lost packets, a new connection is faster than TCP's backoff.
    timeout(REQUEST_TIMEOUT, exchange).await?
}

async fn read_json<Value: DeserializeOwned>(stream: &mut TcpStream) -> Result<Value> {
    let mut bytes = Vec::new();
    stream.read_to_end(&mut bytes).await?;
    Ok(serde_json::from_slice(&bytes)?)
}

/// Waits for the end of the genesis, which began at `genesis_start_ms`, and returns when round 0 is due.
/// The members at `faulty_indices` need no share.
pub async fn decide_chain_start(
    context: Arc<Context>,
    genesis_start_ms: u64,
    faulty_indices: Vec<usize>,
) -> u64 {
    if !context.is_first_host() {
        loop {
            match ask_first_host(&context, &Query::ChainStart).await {
                Ok(start_ms) => return start_ms,
                Err(_) => sleep(POLL_INTERVAL).await,
            }
        }
    }
    let size = usize::from(context.layout.plan.get_founder_count());
    let is_awaited = |index: usize| index < size && !faulty_indices.contains(&index);
    let mut polls = tokio::task::JoinSet::new();
    for server in &context.layout.servers {
        if server.validator.is_some_and(|validator| is_awaited(validator as usize)) {
            let (context, url) = (Arc::clone(&context), format!("{}/v1/status", server.url));
            polls.spawn(async move {
                while !context.fetch_json::<Status>(url.clone()).await.is_ok_and(|status| status.has_share) {
                    sleep(POLL_INTERVAL * 5).await;
                }
            });
        }
    }
    if context.scenario.feed.starts_at_first_share {
        polls.join_next().await;
    } else {
        polls.join_all().await;
    }
    let end_ms = get_time_ms();
    context.recorder.record_event(Event::GenesisEnded { elapsed_ms: end_ms - genesis_start_ms });
    end_ms
        + if context.layout.addresses.len() > 1 { DISTRIBUTED_START_DELAY_MS } else { CHAIN_START_DELAY_MS }
}
