//! Contexts and logs for unit tests.

use std::time::Duration;

pub use pelagic_safety::test_support::*;
use pelagic_types::config::Config;
use pelagic_types::identifiers::{ControlLogId, PeerId};
use pelagic_types::log_file::LogFile;
use pelagic_types::message::{Message, Request};
use pelagic_types::store::{SecretStore, Store};

use crate::Effect;
use crate::ceremony::reconfiguration::ControlLog;
use crate::context::{Context, Environment};
use crate::job::JobResult;
use crate::sync::Downloader;

/// Drains the effects, and returns the messages among them.
pub fn take_messages(context: &mut Context) -> Vec<(Vec<PeerId>, Message)> {
    let decode_send = |effect| match effect {
        Effect::Send { recipients, payload, .. } => Some((recipients, Message::decode(&payload).unwrap())),
        _ => None,
    };
    std::iter::from_fn(|| context.poll_effect()).filter_map(decode_send).collect()
}

/// Runs `require_items` in the first pass of a downloader, and returns the requests that it sends.
pub fn list_requests(
    context: &mut Context,
    require_items: impl FnOnce(&mut Context, &mut Downloader),
) -> Vec<Request> {
    let mut downloader = Downloader::without_window();
    require_items(context, &mut downloader);
    downloader.start_transfers(context);
    let find_request =
        |(_, message)| if let Message::Request(request) = message { Some(request) } else { None };
    take_messages(context).into_iter().filter_map(find_request).collect()
}

/// Drains the effects, and runs the jobs among them. Returns the results of type `T`.
pub fn run_jobs<T: JobResult>(context: &mut Context, store: &dyn SecretStore) -> Vec<T> {
    let run_job = |effect| {
        if let Effect::RunJob(job) = effect { job.run(store).unwrap().0.downcast().ok() } else { None }
    };
    std::iter::from_fn(|| context.poll_effect()).filter_map(run_job).collect()
}

/// A chain with 100 heights per epoch.
pub struct Fixture(pelagic_safety::test_support::Fixture);

impl std::ops::Deref for Fixture {
    type Target = pelagic_safety::test_support::Fixture;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl Fixture {
    pub fn new(committee_size: usize) -> Self {
        Self(pelagic_safety::test_support::Fixture::new(committee_size))
    }

    pub fn create_environment(&self, index: u16) -> Environment {
        let own_peer = self.get_peer(index);
        let own_keys = self.keys[usize::from(index)].derive_public_keys();
        let mut environment =
            Environment::new(Duration::ZERO, Config::default(), self.genesis.clone(), own_keys);
        let mut peers: Vec<PeerId> =
            self.genesis.committee.iterate_peers().filter(|peer| *peer != own_peer).collect();
        peers.sort_unstable();
        environment.set_admitted_peers(peers.into());
        environment
    }

    pub fn create_context(&self, index: u16) -> Context {
        Context::new(self.create_environment(index), [2; 32])
    }

    /// Returns the start of member 0 with the anchor and an empty disk.
    pub fn create_startup(&self) -> crate::Startup {
        crate::Startup {
            genesis: self.genesis.clone(),
            keys: self.keys[0].clone(),
            anchor: self.create_ledger().get_anchor().map(|anchor| (**anchor).clone()),
            journal_records: Vec::new(),
            is_first_start: false,
            history_ranges: Vec::new(),
            retain_transcripts: false,
            config: Default::default(),
            seed: [0; 32],
        }
    }

    /// Returns the empty log of epoch 0.
    pub fn create_log(&self, context: &Context, store: &dyn Store) -> ControlLog {
        let file =
            LogFile { committee: self.genesis.committee.get_root(), sharing: SHARING, decisions: Vec::new() };
        file.write_to(store, ControlLogId(1)).unwrap();
        ControlLog::read_from(context, store, ControlLogId(1)..=ControlLogId(1), None).unwrap()
    }
}
