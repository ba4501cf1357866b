//! Tuning parameters. They affect liveness and cost only, and `docs/protocol/parameters.md` lists them.

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::height_limits::{HeightLimits, count_rounds};

/// The protocol's delays and limits. Members may use different values, but heights are fastest if they agree.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Config {
    /// The bounds on memory and on batch sizes.
    pub limits: Limits,
    /// Replaces [`HeightLimits::new`] in tests. S15 needs the same value in every process of a chain.
    pub height_limits: Option<HeightLimits>,
    /// The longest round trip between correct members, without queueing. [`Self::new`] derives delays from it.
    pub max_round_trip: Duration,
    /// The longest normal pause between two blocks, if that exceeds a round.
    pub max_block_interval: Duration,
    /// The sizes to which this validator lets the committee change (M2). Unlike the other fields, it protects the key.
    pub committee_size_range: Option<RangeInclusive<u16>>,

    /// How many of a position's best-ranked members collect.
    pub collector_count: usize,
    /// The expected number of backups that one draw elects.
    pub backup_count: u16,
    /// How long a collector other than the leader waits before it combines votes.
    pub hedging_delay: Duration,
    /// The smallest committee for which a collector computes verification hints.
    pub min_hinted_committee_size: u16,

    /// The time from a position's start to its first retry.
    pub retry_delay: Duration,
    /// The first interval between retries, and the least time from a finalization to a retry.
    pub min_retry_interval: Duration,
    /// To how many random members a retry goes, besides the collectors.
    pub retry_fan_out: usize,
    /// The time from a vote in view 0 to its timeout.
    pub vote_timeout: Duration,
    /// How long a proposer waits for view entries: one round trip. A later view's timeouts are multiples of it.
    pub proposal_delay: Duration,

    /// How many phase windows each phase of the genesis waits. It has no deadline, and members may be starting or busy.
    pub genesis_window_count: u32,
    /// The least time from a refresh to the next; at most four phase windows.
    pub refresh_gap: Duration,
    /// How long a refresh waits for the remaining registrations, and acknowledgements; at most a phase window.
    pub refresh_window: Duration,
    /// When a refreshed sharing starts to sign although fewer than `q` members have reported a share.
    pub refresh_grace_period: Duration,
    /// How long a member waits for the other dealers after `q` completions and a broadcast; at most a phase window.
    pub completion_grace_period: Duration,
    /// The spacing of the tiers of an Open's proposers; at most a phase window.
    pub candidate_delay: Duration,
    /// The time that a draft has to get its endorsements before the next tier starts; at most a phase window.
    pub endorsement_delay: Duration,
    /// With fewer receivers, all dealings together are too small for the aggregated check to gain anything (K11).
    pub min_aggregated_committee_size: u16,
    /// From this many dealers, the completions are divided into parts (K12). All members need the same value.
    pub min_divided_committee_size: u16,
    /// The bytes of such a ceremony's completions that stay in memory. The others wait on the disk.
    pub max_completion_memory: usize,
    /// The least time that the aggregated check must have. It grows by as much for each 256 members.
    pub aggregation_delay: Duration,
    /// About this many dealers keep the dealings for `verify-transcript` without being configured to.
    pub archive_count: u16,
    /// For how long a ceremony's dealings are kept and served after its end.
    pub ceremony_linger: Duration,

    /// The time, per member, over which background messages are batched.
    pub batching_delay_per_member: Duration,
    /// Over how long a message to all peers is spread at most; at most half a phase window.
    pub max_broadcast_duration: Duration,
    /// The queueing delay above which background traffic slows down while finality lags. Otherwise a multiple applies.
    pub target_queueing_delay: Duration,
    /// The timeout of a request for a small item, and the least time between two attempts.
    pub fetch_timeout: Duration,
    /// The interval between polls of a random member.
    pub heartbeat_interval: Duration,
    /// The first interval between recovery polls. It grows to four times that.
    pub poll_interval: Duration,
    /// How long, per member, a starting validator waits for connections before it opens more to poll.
    pub connection_delay_per_member: Duration,
    /// For how long after its last message a member counts as a share holder.
    pub presence_timeout: Duration,
    /// How long a peer is ignored after an invalid message.
    pub ban_duration: Duration,

    /// Whether a lock, an unreserved vote and a block's reply leave after their own write, without a confirming one (S5).
    /// That saves one of a height's three syncs. It is off because damage to both blocks of the last write then makes a
    /// member forget a lock without an error, so that it counts toward `f`. Turn it on only for storage that has its own
    /// checksums and redundancy (`journal/design/mirrored-journal.md`). It is the only parameter that affects safety.
    pub skip_journal_confirmations: bool,
}

impl Default for Config {
    fn default() -> Self {
        Self::new(Duration::from_millis(250))
    }
}

impl Config {
    /// Returns the parameters for a network whose round trips take at most `max_round_trip`.
    pub fn new(max_round_trip: Duration) -> Self {
        let scale_round_trip = |percent: u32| max_round_trip * percent / 100;
        Self {
            limits: Limits::default(),
            height_limits: None,
            max_round_trip,
            max_block_interval: Duration::ZERO,
            committee_size_range: None,

            collector_count: 8,
            backup_count: 8,
            hedging_delay: scale_round_trip(48),
            min_hinted_committee_size: 32,

            retry_delay: scale_round_trip(320),
            min_retry_interval: scale_round_trip(200),
            retry_fan_out: 8,
            vote_timeout: scale_round_trip(160),
            proposal_delay: scale_round_trip(94),

            genesis_window_count: 4,
            refresh_gap: Duration::from_secs(15),
            refresh_window: scale_round_trip(4000),
            refresh_grace_period: Duration::from_secs(60),
            completion_grace_period: Duration::from_secs(1),
            candidate_delay: scale_round_trip(280),
            endorsement_delay: scale_round_trip(2000),
            min_aggregated_committee_size: 64,
            min_divided_committee_size: crate::bundle_part::MIN_DIVIDED_COMMITTEE_SIZE,
            max_completion_memory: 64 << 20,
            aggregation_delay: scale_round_trip(3200),
            archive_count: 24,
            ceremony_linger: Duration::from_secs(15),

            batching_delay_per_member: Duration::from_micros(200),
            max_broadcast_duration: Duration::from_secs(4),
            target_queueing_delay: scale_round_trip(5),
            fetch_timeout: scale_round_trip(160),
            heartbeat_interval: Duration::from_secs(1),
            poll_interval: scale_round_trip(280),
            connection_delay_per_member: Duration::from_millis(5),
            presence_timeout: Duration::from_secs(60),
            ban_duration: Duration::from_secs(10),

            skip_journal_confirmations: false,
        }
    }
}

/// When a block, a vote or finality counts as late.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct FeedTiming {
    /// The longest normal pause between two blocks.
    pub max_block_interval: Duration,
    /// By how much a block or its finality may be overdue.
    pub timeout: Duration,
    /// For how long after a height has become final a member's block still counts as timely.
    pub max_vote_delay: Duration,
    /// From how many heights between its last block and the next height a chain node is distant.
    pub max_distance: u64,
    /// By how many heights a node may trail the committee.
    pub max_lag_height_count: u64,
}

impl FeedTiming {
    /// The least `timeout`.
    pub const MIN_TIMEOUT: Duration = Duration::from_secs(5);

    pub fn new(config: &Config, round_interval: Duration) -> Self {
        let max_block_interval = config.max_block_interval.max(round_interval);
        let max_lag_height_count = count_rounds(Duration::from_secs(8), round_interval).max(16);
        Self {
            max_block_interval,
            max_lag_height_count,
            timeout: Self::MIN_TIMEOUT.max(round_interval * 10),
            max_vote_delay: max_block_interval.max(config.max_round_trip * 4).max(Duration::from_secs(1)),
            // Other chain nodes may submit a whole batch before this one does.
            max_distance: max_lag_height_count + max_block_interval.div_duration_f64(round_interval) as u64,
        }
    }
}

/// The bounds on memory and on batch sizes. Each is at least 1, and the simulator draws each from its seed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Limits {
    /// How many blocks one height holds.
    pub max_blocks_per_height: usize,
    /// How many tips of orphaned branches are remembered.
    pub max_orphans: usize,
    /// The journal is compacted after a random number of appended bytes, from this to twice this.
    pub min_compaction_size: usize,
    /// Signing requests are refused while this many messages await the disk.
    pub max_withheld_messages: usize,
    /// How many final certificates one request asks for, and one response holds.
    pub history_batch_size: u16,
    /// Larger batches of final certificates are verified in the background.
    pub inline_history_batch_size: u64,
    /// How many dealings or completions one job verifies.
    pub verification_batch_size: usize,
    /// How many items of one draft are being downloaded from its proposer, or await their verdict.
    pub max_unverified_items: usize,
    /// A reply that outlives its timeout still counts, until this many later peers have been asked.
    pub max_asked_peers: usize,
    /// How many connected peers outside the known committees are remembered.
    pub max_contacts: usize,
    /// To how many random members one attempt of a download goes at most.
    pub max_fetch_fan_out: usize,
    /// To how many recipients at a time a message goes that all validators send to all.
    pub broadcast_batch_size: usize,
    /// How many of one member's requests wait to be served.
    pub max_queued_requests: usize,
    /// How many responses, and how many of one member's audits, await the disk.
    pub max_serving_jobs: u32,
    /// How many responses are kept, since many peers ask for the same few items at once.
    pub max_cached_responses: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_blocks_per_height: 16,
            max_orphans: 256,
            min_compaction_size: 32 << 10,
            max_withheld_messages: 2048,
            history_batch_size: 512,
            inline_history_batch_size: 4,
            verification_batch_size: 64,
            max_unverified_items: 16,
            max_asked_peers: 32,
            max_contacts: 32,
            max_fetch_fan_out: 3,
            broadcast_batch_size: 16,
            max_queued_requests: 16,
            max_serving_jobs: 4,
            max_cached_responses: 4,
        }
    }
}
