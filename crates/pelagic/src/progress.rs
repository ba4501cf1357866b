//! The lines that `devnet`, `host` and `watch` print.

use std::cmp::Ordering;
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::Instant;

use pelagic_certificate::{CertificateBody, compute_quorum, encode_hex};
use pelagic_devnet::deployment::{ANCHOR_FILE, Deployment, MANIFEST_FILE};
use pelagic_devnet::manifest::NodeEntry;
use pelagic_devnet::plan::format_validator_name;
use pelagic_devnet::supervisor::{Event, MemberChange};
use pelagic_protocol::{CeremonyKind, CeremonyReport, Phase};

/// A longer list is shown as its first entries and a count.
const MAX_LISTED_COUNT: usize = 5;

/// Describes a verified certificate on one line.
pub fn describe_certificate(body: &CertificateBody, latency_ms: Option<f64>) -> String {
    let mut line = format!(
        "height {:<6} round {:<6} epoch {:<3} block {}  signers {}/{}",
        body.height,
        body.round,
        body.epoch,
        encode_hex(&body.block_hash[..8]),
        body.count_signers(),
        body.committee_size
    );
    if let Some(latency_ms) = latency_ms {
        line += &format!("  verified in {latency_ms:.1} ms");
    }
    if body.view > 0 {
        line += &format!("  (view {})", body.view);
    }
    line
}

/// Describes a ceremony's phase on one line.
pub fn describe_ceremony(ceremony: &CeremonyReport) -> String {
    let kind = match ceremony.kind {
        CeremonyKind::Genesis => "genesis",
        CeremonyKind::Handoff => "handoff",
        CeremonyKind::Refresh => "refresh",
    };
    let (dealer_count, receiver_count) = (ceremony.dealers.len(), ceremony.receiver_count);
    let progress = match ceremony.phase {
        Phase::Deal => format!("dealing to {receiver_count} receivers"),
        Phase::Respond => format!("{receiver_count} receivers are acknowledging the dealings"),
        Phase::Derive => "deriving the shares".into(),
        Phase::Activated => format!("complete, with {dealer_count} dealers and {receiver_count} receivers"),
        Phase::Abandoned => "abandoned".into(),
    };
    let mut line = format!("{kind} ceremony: {progress}");
    if !ceremony.disqualifications.is_empty() {
        let entries = ceremony.disqualifications.iter().map(|disqualification| {
            let (dealer, complainer) = (disqualification.dealer, disqualification.complainer);
            format!("dealer {dealer} ({}, proved by {complainer})", disqualification.reason)
        });
        line += &format!("; disqualified {}", abbreviate_list(entries.collect()));
    }
    line
}

fn abbreviate_list(entries: Vec<String>) -> String {
    let listed = entries[..entries.len().min(MAX_LISTED_COUNT)].join(", ");
    match entries.len().saturating_sub(MAX_LISTED_COUNT) {
        0 => listed,
        omitted_count => format!("{listed} and {omitted_count} more"),
    }
}

/// Prints the events of a supervisor, each with the time since the start.
pub struct ProgressPrinter {
    output: Box<dyn Write + Send>,
    start_time: Instant,
    directory: PathBuf,
    committee_size: u16,
    prints_certificates: bool,
}

impl ProgressPrinter {
    pub fn new(
        deployment: &Deployment,
        output: impl Write + Send + 'static,
        prints_certificates: bool,
    ) -> Self {
        Self {
            output: Box::new(output),
            start_time: Instant::now(),
            directory: deployment.get_directory().to_owned(),
            committee_size: deployment.get_plan().get_founder_count(),
            prints_certificates,
        }
    }

    pub fn print_event(&mut self, event: &Event) -> io::Result<()> {
        let elapsed_seconds = self.start_time.elapsed().as_secs_f64();
        for line in self.describe_event(event) {
            writeln!(self.output, "{elapsed_seconds:7.1}s  {line}")?;
        }
        Ok(())
    }

    fn describe_event(&self, event: &Event) -> Vec<String> {
        match event {
            Event::Started { nodes } => {
                let (size, quorum) = (self.committee_size, compute_quorum(self.committee_size));
                let manifest_path = self.directory.join(MANIFEST_FILE);
                vec![
                    format!(
                        "started {} validator processes; a certificate needs {quorum} of {size}",
                        nodes.len()
                    ),
                    format!("processes and URLs: {}", manifest_path.display()),
                ]
            }
            Event::CeremonyProgressed(ceremony) => vec![describe_ceremony(ceremony)],
            Event::Ready { anchor, client_url } => vec![
                format!("group public key: {}", encode_hex(&anchor.get_group_public_key().to_bytes())),
                format!("trust anchor: {}", self.directory.join(ANCHOR_FILE).display()),
                format!("status page and client API: {client_url}"),
            ],
            Event::Certified { certificate, latency_ms } if self.prints_certificates => {
                vec![describe_certificate(&certificate.body, *latency_ms)]
            }
            Event::Certified { .. } => Vec::new(),
            Event::RosterSubmitted { epoch, change } => {
                vec![format!("submitted the roster of epoch {epoch}, with {}", describe_change(change))]
            }
            Event::EpochStarted { epoch, is_carry_over: true, .. } => {
                vec![format!(
                    "epoch {epoch}: carried over with the same members and shares; the handoff was late"
                )]
            }
            Event::EpochStarted { epoch, change, .. } => {
                vec![format!(
                    "epoch {epoch}: handoff to new shares, {}, same group key",
                    describe_change(change)
                )]
            }
            Event::Retired { validators } => {
                let names = abbreviate_list(validators.iter().copied().map(format_validator_name).collect());
                vec![format!("shares erased and process stopped: {names}")]
            }
            Event::NodeExited { node: NodeEntry { name, log_file, .. }, status } => {
                vec![format!("{name} ended ({status}); its log is {}", log_file.display())]
            }
        }
    }
}

fn describe_change(&MemberChange { leaver_count, joiner_count, member_count }: &MemberChange) -> String {
    match joiner_count.cmp(&leaver_count) {
        Ordering::Equal => format!("{joiner_count} of {member_count} members replaced"),
        Ordering::Greater => format!("{member_count} members, {} more", joiner_count - leaver_count),
        Ordering::Less => format!("{member_count} members, {} fewer", leaver_count - joiner_count),
    }
}
