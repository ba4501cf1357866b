"""Measures the latency of a height whose quorum needs one hidden validator, and what the loss of a sentry adds.

With HIDDEN_COUNT=0 it measures the same committee without sentries.
"""

import os
import signal
import statistics
import time
from http.client import HTTPConnection

from sentry_hosts import (
    CHAIN_PORT,
    CLIENT_PORT,
    FAULTS,
    Committee,
    Validator,
    enter_workspace,
)

ROUND_SECONDS = 0.1


def open_connection(validator: Validator, port: int) -> HTTPConnection:
    connection = HTTPConnection("127.0.0.1", port)
    with validator.enter_namespace():
        connection.connect()
    return connection


def measure_latencies(committee: Committee, duration_seconds: float) -> list[float]:
    """Submits one block per round, or once the last is final. Returns the milliseconds until a public validator has each."""
    validators = committee.list_running()
    feeds = [open_connection(validator, CHAIN_PORT) for validator in validators]
    client = open_connection(validators[-1], CLIENT_PORT)
    latencies, deadline = [], time.monotonic() + duration_seconds
    while (started_at := time.monotonic()) < deadline:
        committee.final_height += 1
        for validator, feed in zip(validators, feeds, strict=True):
            feed.request("POST", "/v1/blocks", *validator.encode_submission(committee.final_height))
        while True:
            client.request("GET", f"/v1/certificates/latest?min_height={committee.final_height}")
            response = client.getresponse()
            response.read()
            if response.status == 200:
                break
        latencies.append(1000 * (time.monotonic() - started_at))
        for feed in feeds:
            response = feed.getresponse()
            assert response.read() and response.status in (200, 202), response.status
        time.sleep(max(0, started_at + ROUND_SECONDS - time.monotonic()))
    return latencies


def main() -> None:
    with enter_workspace():
        committee = Committee(int(os.environ.get("HIDDEN_COUNT", "1")), "--round-interval-ms 100")
        committee.start_services()
        committee.wait_for_shares()
        committee.validators[3].send_signal(signal.SIGTERM)
        measure_latencies(committee, 5)
        percentiles = statistics.quantiles(measure_latencies(committee, 20), n=100)
        print(f"steady: p50 {percentiles[49]:.2f} ms, p99 {percentiles[98]:.2f} ms")
        hidden = committee.validators[0]
        for fault in FAULTS if hidden.sentries else []:
            hidden.wait_for_metric("pelagic_connected_sentries", 2)
            restore_sentry = hidden.select_active_sentry().inject_fault(fault)
            latencies = measure_latencies(committee, 12)
            slow_latencies = [round(latency) for latency in latencies if latency > 1000 * ROUND_SECONDS]
            print(f"{fault}: worst {max(latencies):.0f} ms; heights above one round: {slow_latencies}")
            committee.wait_for_datagram_paths()
            restore_sentry()


if __name__ == "__main__":
    main()
