"""Falsified copies of a record, which show that each check can fail."""

import json
from collections.abc import Callable, Iterator
from typing import Any

from msgspec.structs import replace
from py_arkworks_bls12381 import Scalar

from . import promises
from .analysis import Analysis, parse_certificates, parse_document
from .certificates import Certificate, sign_certificate
from .clients import LATEST_PATH, STATUS_PATH, STREAM_PATH
from .record import Exchange, Outage, ProcessEvent, Record


def generate_mutations(analysis: Analysis) -> Iterator[tuple[promises.Check, str, Record]]:
    """Yields a check, a defect, and the record of `analysis` with that defect."""
    record, parameters, secret = analysis.record, analysis.parameters, analysis.compute_group_secret()
    first, second, last = analysis.chain[1], analysis.chain[2], analysis.chain[max(analysis.chain)]
    end_time, other_hash = analysis.exchanges[-1].end_time, bytes([1] * 32)

    def add_response(path: str, document: object, status: int = 200, server: str = "relay-0") -> Record:
        exchange = Exchange(
            "mutation", server, path, "", end_time + 1, end_time + 2, status, json.dumps(document)
        )
        return replace(record, exchanges=[*record.exchanges, exchange])

    def add_certificate(certificate: Certificate, key: Scalar = secret) -> Record:
        return add_response(
            f"/v1/certificates/{certificate.height}", sign_certificate(certificate, key).build_document()
        )

    def edit_responses(edit: Callable[[Exchange], Exchange | None]) -> Record:
        edited = (edit(exchange) if exchange.status == 200 else exchange for exchange in record.exchanges)
        return replace(record, exchanges=[exchange for exchange in edited if exchange])

    def edit_statuses(**fields: Any) -> Record:
        return edit_responses(
            lambda exchange: (
                replace(exchange, response=json.dumps(parse_document(exchange.response) | fields))
                if exchange.path == STATUS_PATH
                else exchange
            )
        )

    def delay_responses(path: str, delay: float) -> Record:
        return edit_responses(
            lambda exchange: (
                replace(exchange, end_time=exchange.end_time + delay) if exchange.path == path else exchange
            )
        )

    def remove_height(height: int) -> Record:
        return edit_responses(
            lambda exchange: (
                None
                if any(certificate.height == height for certificate in parse_certificates(exchange.response))
                else exchange
            )
        )

    def replace_secrets(value: Scalar) -> Record:
        snapshots = [
            replace(snapshot, secrets=dict.fromkeys(snapshot.secrets, value.to_be_bytes().hex()))
            for snapshot in record.secret_snapshots
        ]
        return replace(record, secret_snapshots=snapshots)

    crash = ProcessEvent(end_time, "node-0", "exit")
    yield (
        promises.check_completion,
        "a crash",
        replace(record, process_events=[*record.process_events, crash]),
    )
    yield (
        promises.check_responses,
        "another height",
        add_response("/v1/certificates/2", first.build_document()),
    )
    yield (
        promises.check_responses,
        "an unsigned field",
        add_response(LATEST_PATH, last.build_document() | {"round": 0}),
    )
    yield (
        promises.check_refusals,
        "a denied round",
        add_response(f"/v1/rounds/{first.round}", "round_skipped", 404),
    )
    yield promises.check_refusals, "a refused block", add_response("/v1/blocks", "invalid_block", 422)

    yield promises.check_uniqueness, "a second block", add_certificate(last._replace(block_hash=other_hash))
    yield (
        promises.check_parent_links,
        "another parent",
        add_certificate(last._replace(parent_hash=other_hash)),
    )
    yield promises.check_submission, "an unknown block", add_certificate(last._replace(round=last.round + 1))

    yield promises.check_signatures, "another key", add_certificate(last, Scalar(2))
    for defect, receipt in (("no receipt", b""), ("a wrong receipt", first.receipt)):
        yield (
            promises.check_signatures,
            defect,
            add_response(LATEST_PATH, last._replace(receipt=receipt).build_document()),
        )
    yield promises.check_anchors, "another anchor", replace(record, group_key=record.group_key[::-1])
    yield promises.check_threshold, "a threshold of one", replace_secrets(secret)
    yield promises.check_threshold, "another secret", replace_secrets(Scalar(2))
    yield promises.check_secrecy, "a logged secret", replace(record, files_with_group_secret=["node-0/log"])
    old_snapshot = record.secret_snapshots[0]
    yield (
        promises.check_erasure,
        "a leaver's share",
        replace(record, secret_snapshots=[replace(old_snapshot, is_last=True)]),
    )

    yield promises.check_epochs, "another epoch", add_certificate(last._replace(epoch=last.epoch + 1))
    yield (
        promises.check_epochs,
        "another committee",
        add_certificate(last._replace(committee_root=other_hash)),
    )
    probes = [replace(probe, is_accepted=True) for probe in record.verifier_probes]
    yield promises.check_verifier, "an expired epoch", replace(record, verifier_probes=probes)

    for census in record.censuses[:1]:
        holders = {encoded: names[: parameters.fault_tolerance] for encoded, names in census.holders.items()}
        yield (
            promises.check_durability,
            "only f copies",
            replace(record, censuses=[replace(census, holders=holders)]),
        )
    yield promises.check_history, "a gap", remove_height(2)
    yield promises.check_retention, "a lost height", add_response("/v1/certificates/1", "not_final", 404)

    yield promises.check_latest, "a decrease", add_response(LATEST_PATH, first.build_document())
    yield (
        promises.check_latest,
        "an ignored min_height",
        add_response(f"{LATEST_PATH}?min_height=2", first.build_document(), server="relay-2"),
    )
    yield promises.check_streams, "a gap", remove_height(2)
    yield promises.check_streams, "a repetition", add_response(STREAM_PATH, last.build_document())

    yield promises.check_latency, "slow streams", delay_responses(STREAM_PATH, promises.LATENCY_LIMIT)
    yield promises.check_latency, "a missing height", remove_height(last.height)
    bitmap = ((1 << parameters.quorum - 1) - 1).to_bytes(len(last.signer_bitmap), "little")
    yield promises.check_voters, "q - 1 voters", add_certificate(last._replace(signer_bitmap=bitmap))
    events = [event for event in record.process_events if event.server != analysis.list_voters(first)[0]]
    yield promises.check_voters, "a voter that never ran", replace(record, process_events=events)
    outage = Outage(record.due_times[1], analysis.arrival_times[second] + 1, allowance=0)
    yield promises.check_stalls, "progress in an outage", replace(record, outages=[outage])

    for absence in record.absences[:1]:
        exchanges = [exchange for exchange in record.exchanges if exchange.end_time < absence.loss_time]
        yield promises.check_key_survival, "a lost key", replace(record, exchanges=exchanges)
        yield promises.check_share_recovery, "no new share", edit_statuses(has_share=False)
        # An absence spans several handoffs, which the remaining defects need.
        snapshots = [
            replace(snapshot, secrets=old_snapshot.secrets, is_last=False)
            for snapshot in record.secret_snapshots
        ]
        yield promises.check_erasure, "a superseded share", replace(record, secret_snapshots=snapshots)
        rosters = {epoch: names[::-1] for epoch, names in record.rosters.items()}
        yield promises.check_rosters, "ignored rosters", replace(record, rosters=rosters)
        yield (
            promises.check_handoff_durations,
            "late seals",
            delay_responses(STATUS_PATH, parameters.handoff_timeout),
        )
