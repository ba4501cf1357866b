"""Runs real validators and relays under load and faults, and checks the record against P1 to P8."""

import argparse
import asyncio
import random
import signal
import sys
import tempfile
from pathlib import Path

from .analysis import Analysis
from .cluster import Cluster
from .record import Parameters, Record, read_record, write_record
from .report import print_measurements, report_mutations, report_promises
from .runner import probe_with_group_secret, run_network
from .scenarios import SCENARIOS

TARGET_DIRECTORY = Path(__file__).parents[2] / "target"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="testing/checks/run", description=__doc__)
    parser.add_argument(
        "--binary",
        type=Path,
        default=TARGET_DIRECTORY / "release/pelagic",
        help="default: target/release/pelagic",
    )
    parser.add_argument("--validators", type=int, default=13, help="the committee size; default: 13")
    parser.add_argument(
        "--seed",
        type=int,
        default=random.getrandbits(32),
        help="fixes the choices, not the timing; default: random",
    )
    parser.add_argument(
        "--duration",
        type=float,
        default=120,
        help="seconds after which no scenario is repeated; each runs at least once; default: 120",
    )
    parser.add_argument("--scenario", action="append", choices=SCENARIOS, help="repeatable; default: all")
    parser.add_argument(
        "--base-port",
        type=int,
        default=27000,
        help="the first of about 4 loopback ports per validator; default: 27000",
    )
    parser.add_argument("--record", type=Path, help="check this record.json.gz instead of running a network")
    arguments = parser.parse_args()
    if not (path := arguments.record or arguments.binary).is_file():
        parser.error(f"{path} is not a file")
    if arguments.validators < 4:
        parser.error(f"--validators is {arguments.validators}; expected at least 4")
    return arguments


def create_record(arguments: argparse.Namespace) -> Record:
    record = Record(Parameters(arguments.validators, arguments.seed))
    output_directory = Path(tempfile.mkdtemp(prefix=f"check-{arguments.seed}-", dir=TARGET_DIRECTORY))
    print(f"seed {arguments.seed}; the logs and record.json.gz are in {output_directory}", flush=True)
    # The copies of synced files stay in memory, so that they add no disk traffic.
    with tempfile.TemporaryDirectory(dir="/dev/shm") as synced_directory:
        cluster = Cluster(
            record, arguments.binary.resolve(), output_directory, Path(synced_directory), arguments.base_port
        )
        try:
            asyncio.run(
                run_network(record, cluster, arguments.scenario or list(SCENARIOS), arguments.duration)
            )
            probe_with_group_secret(record, cluster)
        finally:
            write_record(record, output_directory / "record.json.gz")
    return record


def main() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    arguments = parse_arguments()
    analysis = Analysis(read_record(arguments.record) if arguments.record else create_record(arguments))
    print_measurements(analysis)
    have_promises_held = report_promises(analysis)
    return (
        0 if analysis.record.abort_reason is None and report_mutations(analysis) and have_promises_held else 1
    )


if __name__ == "__main__":
    sys.exit(main())
