"""Everything that one run observed. Times are seconds on the monotonic clock, and bytes are hex."""

import gzip
import math
from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec import Struct

CHAIN_ID = "independent-check"
ROUND_INTERVAL = 0.5
PHASE_WINDOW = 0.3


class Parameters(Struct, frozen=True):
    """The inputs of a run, and the limits that follow from them."""

    committee_size: int
    seed: int

    @property
    def fault_tolerance(self) -> int:
        return (self.committee_size - 1) // 3

    @property
    def quorum(self) -> int:
        return self.committee_size - self.fault_tolerance

    @property
    def churn_limit(self) -> int:
        return math.ceil(self.committee_size / 10)

    @property
    def handoff_timeout(self) -> float:
        """The windows of P8 in docs/protocol/promises.md, plus an allowance for computation and agreement."""
        candidate_delay_count = 2 * int(math.log2(self.fault_tolerance + 1))
        window_count = 4 + candidate_delay_count + 3 * min(self.fault_tolerance, 6)
        return window_count * PHASE_WINDOW + 2 + 0.1 * self.committee_size

    @property
    def epoch_length(self) -> int:
        """The shortest epoch in which a handoff has `handoff_timeout` before the carry-over is due."""
        height_count = math.ceil(self.handoff_timeout / ROUND_INTERVAL)
        return 2 * (height_count + max(2, math.ceil(height_count / 15)))

    @property
    def recovery_timeout(self) -> float:
        """An epoch and a half, which contains a whole handoff even if no refresh runs."""
        return 1.5 * self.epoch_length * ROUND_INTERVAL

    def compute_epoch(self, height: int) -> int:
        return (height - 1) // self.epoch_length


class Block(Struct, frozen=True):
    height: int
    round: int
    block_hash: str
    parent_hash: str


class Exchange(Struct, frozen=True):
    """A request with its response, or one event of a stream. `status` is 0 if no response arrived."""

    client: str
    server: str
    path: str
    request: str
    start_time: float
    end_time: float
    status: int
    response: str


Action = Literal["start", "kill", "pause", "resume", "exit", "wipe", "roll_back"]


class ProcessEvent(Struct, frozen=True):
    """A change to a process or its disk. Only `exit` is not the harness's own action."""

    time: float
    server: str
    action: Action


class Outage(Struct, frozen=True):
    """A period with fewer than `quorum` correct members. P6 applies again from the next certificate,
    and at most `allowance` after `end_time`."""

    start_time: float
    end_time: float
    allowance: float


class Absence(Struct, frozen=True):
    """The `absent` members were down from `start_time`, and the `destroyed` lost their disks at `loss_time`."""

    absent: list[str]
    destroyed: list[str]
    start_time: float
    loss_time: float


class DiskCensus(Struct, frozen=True):
    """Each certificate that survived a power loss of all nodes, with the nodes that had synced it."""

    time: float
    holders: dict[str, list[str]]


class SecretSnapshot(Struct, frozen=True):
    """The files in one node's `secrets/`. `is_last` marks a leaver that has retired or run out of time."""

    time: float
    server: str
    secrets: dict[str, str]
    is_last: bool


class VerifierProbe(Struct, frozen=True):
    """The verdict of `pelagic verify` on a certificate that the harness signed with the group secret."""

    epoch: int
    height: int
    is_accepted: bool


class Record(Struct):
    parameters: Parameters
    group_key: str = ""
    identities: dict[str, dict[str, Any]] = {}
    rosters: dict[int, list[str]] = {}
    blocks: list[Block] = []
    due_times: dict[int, float] = {}
    exchanges: list[Exchange] = []
    process_events: list[ProcessEvent] = []
    scenarios: list[tuple[float, str]] = []
    outages: list[Outage] = []
    absences: list[Absence] = []
    censuses: list[DiskCensus] = []
    secret_snapshots: list[SecretSnapshot] = []
    verifier_probes: list[VerifierProbe] = []
    files_with_group_secret: list[str] = []
    load_averages: list[float] = []
    # How late the harness produced each block. The latencies include it.
    harness_delays: list[float] = []
    abort_reason: str | None = None


def write_record(record: Record, path: Path) -> None:
    path.write_bytes(gzip.compress(msgspec.json.encode(record), compresslevel=1))


def read_record(path: Path) -> Record:
    return msgspec.json.decode(gzip.decompress(path.read_bytes()), type=Record)
