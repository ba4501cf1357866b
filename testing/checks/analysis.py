"""Facts that follow from a record, and that several checks use."""

import json
import math
from collections import defaultdict
from functools import cache
from typing import Any

from py_arkworks_bls12381 import Scalar

from .certificates import (
    Certificate,
    compute_committee_root,
    decode_certificate,
    interpolate_secret,
)
from .clients import STATUS_PATH, STREAM_PATH
from .record import Exchange, Record


@cache
def parse_document(response: str) -> dict[str, Any]:
    return dict(json.loads(response))


def list_certificate_documents(response: str) -> list[dict[str, Any]]:
    document = parse_document(response)
    return [document] if "encoded" in document else document.get("certificates", [])


@cache
def parse_certificates(response: str) -> list[Certificate]:
    return [decode_certificate(document["encoded"]) for document in list_certificate_documents(response)]


def compute_percentile(values: list[float], percent: int) -> float:
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1] if values else math.inf


class Analysis:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.parameters = record.parameters
        self.exchanges = sorted(record.exchanges, key=lambda exchange: exchange.end_time)
        # Each response that contains certificates, in order of arrival.
        self.deliveries: list[tuple[Exchange, list[Certificate]]] = []
        self.statuses: dict[str, list[tuple[Exchange, dict[str, Any]]]] = defaultdict(list)
        # When any client first had each certificate.
        self.arrival_times: dict[Certificate, float] = {}
        # The first certificate of each height.
        self.chain: dict[int, Certificate] = {}
        for exchange in self.exchanges:
            if exchange.status == 200 and exchange.path == STATUS_PATH:
                self.statuses[exchange.server].append((exchange, parse_document(exchange.response)))
            elif exchange.status == 200 and (certificates := parse_certificates(exchange.response)):
                self.deliveries.append((exchange, certificates))
                for certificate in certificates:
                    self.arrival_times.setdefault(certificate, exchange.end_time)
                    self.chain.setdefault(certificate.height, certificate)
        self.roster_roots = {
            epoch: compute_committee_root([record.identities[name] for name in names])
            for epoch, names in record.rosters.items()
        }
        self.committees = {root: record.rosters[epoch] for epoch, root in self.roster_roots.items()}
        # The first certificate under each sharing, by `transcript_root`.
        self.sharings: dict[str, Certificate] = {}
        for certificate in self.arrival_times:
            self.sharings.setdefault(certificate.transcript_root.hex(), certificate)
        # The periods in which each server's process existed and was not paused.
        self.uptimes: dict[str, list[tuple[float, float]]] = defaultdict(list)
        for event in record.process_events:
            periods = self.uptimes[event.server]
            if event.action in ("start", "resume"):
                periods.append((event.time, math.inf))
            else:
                periods[-1] = (periods[-1][0], min(periods[-1][1], event.time))
        # For each outage, when a block that was due after its start was first final.
        self.resumption_times = {
            outage: min(
                (
                    time
                    for certificate, time in self.arrival_times.items()
                    if record.due_times.get(certificate.height, 0) > outage.start_time
                ),
                default=math.inf,
            )
            for outage in record.outages
        }

    def list_voters(self, certificate: Certificate) -> list[str]:
        signers = certificate.list_signers()
        return [
            name
            for index, name in enumerate(self.committees.get(certificate.committee_root, []))
            if index in signers
        ]

    def collect_shares(self) -> dict[str, list[tuple[int, Scalar]]]:
        """Returns the stored shares of each sharing that signed, with their member indices."""
        shares: dict[str, dict[int, str]] = defaultdict(dict)
        for snapshot in self.record.secret_snapshots:
            for name, secret in snapshot.secrets.items():
                if (root := name.rpartition("-")[2]) in self.sharings:
                    index = self.committees[self.sharings[root].committee_root].index(snapshot.server)
                    shares[root][index] = secret
        return {
            root: [(index, Scalar(int(secret, 16))) for index, secret in secrets.items()]
            for root, secrets in shares.items()
            if len(secrets) >= self.parameters.quorum
        }

    def compute_group_secret(self) -> Scalar:
        return interpolate_secret(next(iter(self.collect_shares().values())))

    def measure_duration(self, start_time: float, end_time: float) -> float:
        """Returns the longest part of the period that no outage or its allowance interrupts."""
        longest_duration = 0.0
        for outage, resumption_time in self.resumption_times.items():
            if outage.start_time < end_time:
                longest_duration = max(longest_duration, outage.start_time - start_time)
                start_time = max(start_time, min(resumption_time, outage.end_time + outage.allowance))
        return max(longest_duration, end_time - start_time)

    def measure_latencies(self) -> dict[int, float]:
        """Returns each height's time from its round to a relay's subscriber, unless an outage covers all of it."""
        delivery_times: dict[int, float] = {}
        for exchange, certificates in self.deliveries:
            if exchange.path == STREAM_PATH and exchange.server not in self.record.identities:
                delivery_times.setdefault(certificates[0].height, exchange.end_time)
        return {
            height: latency
            for height, due_time in self.record.due_times.items()
            if (latency := self.measure_duration(due_time, delivery_times.get(height, math.inf)))
        }

    def measure_handoffs(self) -> dict[int, tuple[bool, float]]:
        """Returns whether each epoch has its roster, and how long its handoff ran until the seal."""
        seal_times: dict[int, float] = defaultdict(lambda: math.inf)
        for name in self.record.identities:
            for exchange, status in self.statuses[name]:
                seal_times[status["sealed_epoch"]] = min(
                    seal_times[status["sealed_epoch"]], exchange.end_time
                )
        handoffs = {}
        for epoch, root in self.roster_roots.items():
            handoff_height = epoch * self.parameters.epoch_length
            trigger = self.chain.get(handoff_height - self.parameters.epoch_length // 2)
            if trigger and (first := self.chain.get(handoff_height + 1)):
                is_adopted = first.committee_root == root and first.transcript_root != trigger.transcript_root
                handoffs[epoch] = (
                    is_adopted,
                    self.measure_duration(self.arrival_times[trigger], seal_times[epoch]),
                )
        return handoffs
