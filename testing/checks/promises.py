"""The checks of a record against the promises of docs/security.md. Each yields its violations."""

import itertools
import math
import re
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterator

from .analysis import (
    Analysis,
    compute_percentile,
    list_certificate_documents,
    parse_document,
)
from .certificates import (
    decode_certificate,
    derive_group_key,
    interpolate_secret,
    verify_certificate,
)
from .clients import LATEST_PATH, STREAM_PATH
from .record import CHAIN_ID, Block, Exchange
from .scenarios import MISSED_HANDOFF_COUNT

LATENCY_LIMIT = 2.0
LATENCY_WINDOW = 30
ERASURE_TIMEOUT = 5

Check = Callable[[Analysis], Iterator[str]]


def check_completion(analysis: Analysis) -> Iterator[str]:
    """Every scenario ended, and no process exited by itself."""
    if analysis.record.abort_reason:
        yield analysis.record.abort_reason
    yield from (
        f"{event.server} exited" for event in analysis.record.process_events if event.action == "exit"
    )


def check_responses(analysis: Analysis) -> Iterator[str]:
    """A response has the requested heights or round, and its JSON fields equal the signed ones."""
    for exchange, certificates in {
        (exchange.path, exchange.response): (exchange, certificates)
        for exchange, certificates in analysis.deliveries
    }.values():
        if list_certificate_documents(exchange.response) != [
            certificate.build_document() for certificate in certificates
        ]:
            yield f"{exchange.server} answered {exchange.path} with fields that differ from `encoded`"
        if match := re.match(r"/v1/(rounds/|certificates/|certificates\?from=)(\d+)", exchange.path):
            actual = [
                certificate.round if match[1] == "rounds/" else certificate.height
                for certificate in certificates
            ]
            if actual != list(range(int(match[2]), int(match[2]) + len(actual))):
                yield f"{exchange.server} answered {exchange.path} with {actual}"


def check_refusals(analysis: Analysis) -> Iterator[str]:
    """A valid request gets only retryable errors, and a certified round is never reported as skipped."""
    certified_paths = {f"/v1/rounds/{certificate.round}" for certificate in analysis.chain.values()}
    for exchange in analysis.exchanges:
        is_expected = exchange.status in (0, 200, 404, 429, 503) or "roster_fixed" in exchange.response
        if not is_expected or (exchange.path in certified_paths and "round_skipped" in exchange.response):
            yield f"{exchange.server} answered {exchange.path} with {exchange.status}: {exchange.response}"


def check_uniqueness(analysis: Analysis) -> Iterator[str]:
    """All served or stored certificates of a height name one block."""
    stored = [
        decode_certificate(encoded) for census in analysis.record.censuses for encoded in census.holders
    ]
    for certificate in [*analysis.arrival_times, *stored]:
        first = analysis.chain.get(certificate.height, certificate)
        if certificate.block_hash != first.block_hash and verify_certificate(
            certificate, analysis.record.group_key
        ):
            yield f"height {first.height} has the blocks {first.block_hash.hex()} and {certificate.block_hash.hex()}"


def check_parent_links(analysis: Analysis) -> Iterator[str]:
    """Each certified block extends the preceding one."""
    for certificate in analysis.arrival_times:
        parent = analysis.chain.get(certificate.height - 1)
        if parent and parent.block_hash != certificate.parent_hash:
            yield f"height {certificate.height} does not extend the certified parent"


def check_submission(analysis: Analysis) -> Iterator[str]:
    """Each certified block is one that the chain produced."""
    blocks = set(analysis.record.blocks)
    for certificate in analysis.arrival_times:
        if (
            Block(
                certificate.height,
                certificate.round,
                certificate.block_hash.hex(),
                certificate.parent_hash.hex(),
            )
            not in blocks
        ):
            yield f"the block of height {certificate.height} was never submitted"


def check_signatures(analysis: Analysis) -> Iterator[str]:
    """Each served certificate has a signature and a receipt under the genesis key."""
    for certificate in analysis.arrival_times:
        if not certificate.receipt or not verify_certificate(certificate, analysis.record.group_key):
            yield f"a certificate of height {certificate.height} is not final under the genesis key"


def check_anchors(analysis: Analysis) -> Iterator[str]:
    """Every server reports the genesis anchor."""
    expected = {
        "chain_id": CHAIN_ID,
        "group_public_key": analysis.record.group_key,
        "first_height": 1,
        "epoch_length": analysis.parameters.epoch_length,
    }
    for exchange in analysis.exchanges:
        if (
            exchange.path == "/v1/info"
            and exchange.status == 200
            and not expected.items() <= parse_document(exchange.response).items()
        ):
            yield f"{exchange.server} reported the anchor {exchange.response}"


def check_threshold(analysis: Analysis) -> Iterator[str]:
    """The stored shares of a sharing yield the group secret from `quorum` on, and not below it."""
    quorum, sharings = analysis.parameters.quorum, analysis.collect_shares()
    if not sharings:
        yield "no sharing was found on the disks"
    for root, shares in sharings.items():
        for share_count in (quorum - 1, quorum, len(shares)):
            is_secret = (
                derive_group_key(interpolate_secret(shares[:share_count])) == analysis.record.group_key
            )
            if is_secret != (share_count >= quorum):
                yield f"{share_count} shares of sharing {root} yield {'the' if is_secret else 'another'} group secret"


def check_secrecy(analysis: Analysis) -> Iterator[str]:
    """No file or log contains the group secret."""
    yield from (f"{path} contains the group secret" for path in analysis.record.files_with_group_secret)


def check_erasure(analysis: Analysis) -> Iterator[str]:
    """A leaver keeps no secret, and a running node keeps no share of a superseded sharing."""
    roots = list(analysis.sharings)
    end_heights = {root: analysis.sharings[successor].height for root, successor in itertools.pairwise(roots)}
    for snapshot in analysis.record.secret_snapshots:
        if snapshot.is_last and snapshot.secrets:
            yield f"the leaver {snapshot.server} kept {list(snapshot.secrets)}"
        statuses = analysis.statuses[snapshot.server]
        index = bisect_left(statuses, snapshot.time - ERASURE_TIMEOUT, key=lambda item: item[0].end_time)
        if index == 0:
            continue
        exchange, status = statuses[index - 1]
        if any(
            start <= exchange.start_time and snapshot.time <= end
            for start, end in analysis.uptimes[snapshot.server]
        ):
            for name in snapshot.secrets:
                if end_heights.get(name.rpartition("-")[2], math.inf) <= (status["final_height"] or 0):
                    yield f"{snapshot.server} kept {name} for {ERASURE_TIMEOUT} s after height {status['final_height']}"


def check_epochs(analysis: Analysis) -> Iterator[str]:
    """A certificate names its height's epoch, whose one committee is the roster or the preceding committee."""
    roots: dict[int, bytes] = {}
    for certificate in sorted(analysis.arrival_times, key=lambda certificate: certificate.height):
        epoch, root = analysis.parameters.compute_epoch(certificate.height), certificate.committee_root
        if certificate.epoch != epoch:
            yield f"height {certificate.height} has epoch {certificate.epoch}; expected {epoch}"
        if roots.setdefault(epoch, root) != root or root not in (
            analysis.roster_roots.get(epoch),
            roots.get(epoch - 1),
        ):
            yield f"height {certificate.height} has the unexpected committee_root {root.hex()}"


def check_verifier(analysis: Analysis) -> Iterator[str]:
    """`pelagic verify` accepts a correctly signed certificate only within its epoch."""
    if not analysis.record.verifier_probes:
        yield "the verifier was not probed"
    for probe in analysis.record.verifier_probes:
        if probe.is_accepted != (analysis.parameters.compute_epoch(probe.height) == probe.epoch):
            yield f"wrong verdict: {probe}"


def check_durability(analysis: Analysis) -> Iterator[str]:
    """At a power loss, `f + 1` nodes have synced each height up to the highest that a server had sent."""
    for census in analysis.record.censuses:
        holders: dict[int, set[str]] = defaultdict(set)
        for encoded, names in census.holders.items():
            if verify_certificate(certificate := decode_certificate(encoded), analysis.record.group_key):
                holders[certificate.height].update(names)
        # A response that arrives before the restart was sent before the power loss.
        restart_time = min(
            outage.end_time for outage in analysis.record.outages if outage.end_time > census.time
        )
        heights = [
            certificate.height for certificate, time in analysis.arrival_times.items() if time < restart_time
        ]
        for height in range(1, max(heights, default=0) + 1):
            if len(holders[height]) <= analysis.parameters.fault_tolerance:
                yield f"the final height {height} was synced on {len(holders[height])} nodes"


def check_history(analysis: Analysis) -> Iterator[str]:
    """At the end, every member and relay serves every height."""
    missing = {
        exchange.server: set(analysis.record.due_times)
        for exchange in analysis.exchanges
        if exchange.client == "auditor"
    }
    if len(missing) < analysis.parameters.committee_size:
        yield f"only {len(missing)} histories were read"
    for exchange, certificates in analysis.deliveries:
        if exchange.client == "auditor":
            missing[exchange.server] -= {certificate.height for certificate in certificates}
    yield from (
        f"{name} lacks {len(heights)} heights from {min(heights)}"
        for name, heights in missing.items()
        if heights
    )


def list_earlier_heights(analysis: Analysis) -> Iterator[tuple[Exchange, int]]:
    """Yields each exchange with the highest `latest` that its server had returned before the request."""
    marks: dict[str, list[tuple[float, int]]] = defaultdict(lambda: [(-math.inf, 0)])
    for exchange in analysis.exchanges:
        server_marks = marks[exchange.server]
        yield exchange, server_marks[bisect_left(server_marks, (exchange.start_time, 0)) - 1][1]
        if exchange.status == 200 and exchange.path.startswith(LATEST_PATH):
            server_marks.append(
                (exchange.end_time, max(server_marks[-1][1], parse_document(exchange.response)["height"]))
            )


def check_retention(analysis: Analysis) -> Iterator[str]:
    """No server denies that a height is final after it has served it, whatever happened to its disk."""
    for exchange, earlier_height in list_earlier_heights(analysis):
        match = exchange.status == 404 and re.fullmatch(r"/v1/certificates/(\d+)", exchange.path)
        if match and int(match[1]) <= earlier_height:
            yield f"{exchange.server} answered {exchange.path} with 404 after height {earlier_height}"


def check_latest(analysis: Analysis) -> Iterator[str]:
    """A server's `latest` never decreases, and is never below a client's `min_height`."""
    for exchange, earlier_height in list_earlier_heights(analysis):
        if exchange.status == 200 and exchange.path.startswith(LATEST_PATH):
            height = parse_document(exchange.response)["height"]
            if height < max(earlier_height, int(exchange.path.partition("min_height=")[2] or 0)):
                yield f"{exchange.server} answered {exchange.path} with height {height} after {earlier_height}"


def check_streams(analysis: Analysis) -> Iterator[str]:
    """A resumed stream has no gap and no repetition."""
    heights: dict[str, int] = defaultdict(int)
    for exchange, certificates in analysis.deliveries:
        if exchange.path == STREAM_PATH:
            if certificates[0].height != heights[exchange.server] + 1:
                yield f"{exchange.server} streamed height {certificates[0].height} after {heights[exchange.server]}"
            heights[exchange.server] = certificates[0].height


def check_latency(analysis: Analysis) -> Iterator[str]:
    """Every height arrives, and the p99 of every 30 s is at most 2 s."""
    windows: dict[float, dict[int, float]] = defaultdict(dict)
    due_times = analysis.record.due_times
    for height, latency in analysis.measure_latencies().items():
        windows[(due_times[height] - due_times[1]) // LATENCY_WINDOW][height] = latency
    for latencies in windows.values():
        if (percentile := compute_percentile(list(latencies.values()), 99)) > LATENCY_LIMIT:
            late_heights = [height for height, latency in latencies.items() if latency > LATENCY_LIMIT]
            yield f"a window has a p99 of {percentile:.2f} s; late heights: {late_heights}"


def check_voters(analysis: Analysis) -> Iterator[str]:
    """A certificate lists `quorum` voters, each of which ran between the block's round and its finality."""
    for certificate, arrival_time in analysis.arrival_times.items():
        voters, due_time = (
            analysis.list_voters(certificate),
            analysis.record.due_times.get(certificate.height, math.inf),
        )
        if len(voters) < analysis.parameters.quorum:
            yield f"height {certificate.height} has {len(voters)} voters"
        for name in voters:
            if not any(start < arrival_time and due_time < end for start, end in analysis.uptimes[name]):
                yield f"height {certificate.height} lists {name}, which was not running"


def check_stalls(analysis: Analysis) -> Iterator[str]:
    """No block is produced and certified within one outage."""
    for outage in analysis.record.outages:
        for certificate, arrival_time in analysis.arrival_times.items():
            if (
                outage.start_time < analysis.record.due_times.get(certificate.height, 0)
                and arrival_time < outage.end_time
            ):
                yield f"height {certificate.height} was certified without a quorum"


def check_key_survival(analysis: Analysis) -> Iterator[str]:
    """Members that missed three handoffs certify a new block while `f` others are down without their disks."""
    for absence in analysis.record.absences:
        roots = {
            certificate.committee_root
            for certificate, time in analysis.arrival_times.items()
            if absence.start_time < time < absence.loss_time
        }
        if len(roots) <= MISSED_HANDOFF_COUNT:
            yield f"{absence.absent} missed {len(roots) - 1} handoffs; expected {MISSED_HANDOFF_COUNT}"
        restart_times = [
            start
            for name in absence.destroyed
            for start, _ in analysis.uptimes[name]
            if start > absence.loss_time
        ]
        if not any(
            absence.loss_time < time < min(restart_times, default=math.inf)
            and set(absence.absent) <= set(analysis.list_voters(certificate))
            for certificate, time in analysis.arrival_times.items()
        ):
            yield f"{absence.absent} certified nothing after {absence.destroyed} lost their disks"


def check_share_recovery(analysis: Analysis) -> Iterator[str]:
    """A member that restarts with an empty or old disk holds a share within `recovery_timeout`."""
    for event in analysis.record.process_events:
        if event.action in ("wipe", "roll_back") and event.server in analysis.record.identities:
            start_time = min(
                (start for start, _ in analysis.uptimes[event.server] if start > event.time), default=math.inf
            )
            if not any(
                0 < exchange.start_time - start_time < analysis.parameters.recovery_timeout
                and status["has_share"]
                and status["state"] == "active"
                for exchange, status in analysis.statuses[event.server]
            ):
                yield f"{event.server} held no share after the event {event.action}"


def check_rosters(analysis: Analysis) -> Iterator[str]:
    """Each roster takes over with a new sharing, unless an outage overlaps the time for its handoff."""
    epoch_length, due_times = analysis.parameters.epoch_length, analysis.record.due_times
    for epoch, (is_adopted, _) in analysis.measure_handoffs().items():
        start_time, end_time = (
            due_times[epoch * epoch_length - epoch_length // 2],
            due_times[epoch * epoch_length],
        )
        if not is_adopted and analysis.measure_duration(start_time, end_time) == end_time - start_time:
            yield f"epoch {epoch} was carried over"


def check_handoff_durations(analysis: Analysis) -> Iterator[str]:
    """No handoff runs for longer than `handoff_timeout` with a quorum."""
    for epoch, (_, duration) in analysis.measure_handoffs().items():
        if duration > analysis.parameters.handoff_timeout:
            yield f"the handoff to epoch {epoch} took {duration:.1f} s; the limit is {analysis.parameters.handoff_timeout:.1f} s"


PROMISES: dict[str, list[Check]] = {
    "run": [check_completion],
    "API": [check_responses, check_refusals],
    "P1": [check_uniqueness, check_parent_links, check_submission],
    "P2": [check_signatures, check_anchors, check_threshold, check_secrecy, check_erasure],
    "P3": [check_epochs, check_verifier],
    "P4": [check_durability, check_history, check_retention],
    "P5": [check_latest, check_streams],
    "P6": [check_latency, check_voters, check_stalls],
    "P7": [check_key_survival, check_share_recovery],
    "P8": [check_rosters, check_handoff_durations],
}
