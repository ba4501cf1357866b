#!/usr/bin/env python3
"""Reproduces the known issue "400 members on one machine", and is expected to exit with 1. It takes about 3 minutes.

After its genesis, a devnet is confined to cores that its usual load fills to about 60%. Groups of members then pause at
random for a quarter of the time. The check passes if the last heights, well after the pauses, take at most 2 s.
A smaller case is `--validators 80 --cores 1` with PELAGIC_MAX_INSTRUCTION_SET=avx2, confined to that core from the start.
"""

import argparse
import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

GROUP_COUNT = 32
MEAN_PAUSE_S = 0.6
MEAN_GAP_S = 3 * MEAN_PAUSE_S
FAULT_DURATION_S = 25
HEIGHT_COUNT = 100
CHECKED_HEIGHT_COUNT = 10
LATENCY_LIMIT_MS = 2000


def wait_for_genesis(devnet: subprocess.Popen[bytes], directory: Path) -> list[int]:
    """Returns the process ids of the validators."""
    while not (directory / "anchor.json").exists():
        if devnet.poll() is not None:
            raise RuntimeError(f"the devnet exited with {devnet.returncode} before its genesis")
        time.sleep(0.1)
    time.sleep(3)
    return [node["pid"] for node in json.loads((directory / "devnet.json").read_text())["nodes"]]


def confine_processes(process_ids: list[int], core_count: int) -> None:
    """Confines every thread to the first `core_count` cores of the caller."""
    cores = sorted(os.sched_getaffinity(0))[:core_count]
    for process_id in process_ids:
        for thread_id in os.listdir(f"/proc/{process_id}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread_id), cores)


def pause_repeatedly(process_ids: list[int], seed: int) -> None:
    generator, deadline = random.Random(seed), time.monotonic() + FAULT_DURATION_S
    while time.monotonic() < deadline:
        for mean_delay_s, signal_number in ((MEAN_GAP_S, signal.SIGSTOP), (MEAN_PAUSE_S, signal.SIGCONT)):
            time.sleep(generator.expovariate(1 / mean_delay_s))
            for process_id in process_ids:
                os.kill(process_id, signal_number)


def measure_latencies(options: argparse.Namespace, directory: Path) -> list[int]:
    """Returns the latency in ms of each height that has arrived."""
    command = [options.pelagic, "devnet", "--directory", directory, "--validators", str(options.validators)]
    command += ["--churn", "0", "--epoch-length", "43200", "--phase-window-ms", "4000"]
    devnet = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        process_ids = wait_for_genesis(devnet, directory)
        confine_processes([devnet.pid, *process_ids], options.cores)
        threads = [
            threading.Thread(target=pause_repeatedly, args=(process_ids[index::GROUP_COUNT], index))
            for index in range(GROUP_COUNT)
        ]
        for thread in threads:
            thread.start()
        command = [options.pelagic, "bench", "--json", "--directory", directory]
        command += ["--warmup-heights", "3", "--heights", str(HEIGHT_COUNT)]
        report = subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout
        for thread in threads:
            thread.join()
    finally:
        devnet.terminate()
        devnet.wait()
    return [round(sample["latency_ms"]) for sample in json.loads(report)["samples"]]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pelagic", default="target/release/pelagic")
    parser.add_argument("--validators", type=int, default=400)
    parser.add_argument("--cores", type=int, default=8)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=".") as parent:
        latencies_ms = measure_latencies(options, Path(parent, "devnet"))
    print(f"{len(latencies_ms)} of {HEIGHT_COUNT} heights; ms of every fifth: {latencies_ms[::5]}")
    has_recovered = (
        len(latencies_ms) == HEIGHT_COUNT and max(latencies_ms[-CHECKED_HEIGHT_COUNT:]) <= LATENCY_LIMIT_MS
    )
    print("finality has recovered" if has_recovered else "P6: the lag has outlasted the pauses")
    return 0 if has_recovered else 1


if __name__ == "__main__":
    sys.exit(main())
