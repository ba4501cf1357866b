#!/usr/bin/env python3
"""Measures what a timely height and a height of a backlog cost each running member of a devnet.

A third of the members is paused throughout, so the quorum needs every other one. The phases are:
  timely  the devnet certifies each block as it arrives;
  stall   one more member is paused, so the blocks accumulate; its figures are per round;
  drain   from its resumption until the backlog has ended, or for DRAIN_TIMEOUT_S.
With --steal-percent, the members share one core, of which a real-time process takes that part. A backlog then drains slowly,
and only if its heights are cheap enough.
Run it in a network namespace of its own, since the packets are those of the loopback interface.
"""

import argparse
import collections
import json
import multiprocessing
import os
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path

from reproduce_saturation import confine_processes, wait_for_genesis

WARMUP_DURATION_S = 10
DRAIN_TIMEOUT_S = 40
POLL_INTERVAL_S = 0.1
STEAL_PERIOD_S = 0.025
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@dataclass
class Snapshot:
    time_s: float
    final_height: int
    packet_count: int
    # Those of the last member, by name.
    message_counts: collections.Counter[str]
    # By process id: the processor time in ms by thread name, and the counts of wake-ups and of write system calls.
    counters: dict[int, collections.Counter[str]]


def read_counters(process_id: int) -> collections.Counter[str]:
    counters: collections.Counter[str] = collections.Counter()
    for task in Path(f"/proc/{process_id}/task").iterdir():
        try:
            name = "protocol" if task.name == str(process_id) else (task / "comm").read_text().strip()
            nanoseconds, _, slice_count = map(int, (task / "schedstat").read_text().split())
        except OSError:
            continue
        counters.update({f"ms:{name}": nanoseconds / 1e6, "switches": slice_count})
    io_counts = dict(line.split(": ") for line in Path(f"/proc/{process_id}/io").read_text().splitlines())
    counters["writes"] = int(io_counts["syscw"])
    return counters


def read_final_height(url: str) -> int:
    with OPENER.open(f"{url}/v1/certificates/latest") as response:
        return int(json.load(response)["height"])


def read_message_counts(url: str) -> collections.Counter[str]:
    with OPENER.open(f"{url}/metrics") as response:
        text = response.read().decode()
    counts = re.findall(r'peer_sent_messages_total{medium="(\w+)",kind="(\w+)"} (\d+)', text)
    counts += re.findall(r"pelagic_()(retries|view_changes|fsyncs)_total (\d+)", text)
    return collections.Counter({f"{medium} {kind}".strip(): int(count) for medium, kind, count in counts})


def take_snapshot(process_ids: list[int], url: str) -> Snapshot:
    line = next(line for line in Path("/proc/net/dev").read_text().splitlines() if line.split()[0] == "lo:")
    counters = {process_id: read_counters(process_id) for process_id in process_ids}
    return Snapshot(
        time.monotonic(), read_final_height(url), int(line.split()[2]), read_message_counts(url), counters
    )


def print_phase(name: str, start: Snapshot, end: Snapshot, height_count: int) -> None:
    increases = [end.counters[process_id] - counters for process_id, counters in start.counters.items()]
    total, divisor = sum(increases, collections.Counter()), height_count * len(increases)
    threads = {key[3:]: value / divisor for key, value in total.most_common() if key.startswith("ms:")}
    protocol_ms = [increase["ms:protocol"] / height_count for increase in increases]
    print(
        f"{name:7}{height_count:4} heights in {end.time_s - start.time_s:5.2f} s: {sum(threads.values()):.3f} core-ms,",
        f"protocol thread median {statistics.median(protocol_ms):.3f} max {max(protocol_ms):.2f},",
        f"{(end.packet_count - start.packet_count) / divisor:.1f} packets, {total['switches'] / divisor:.1f} switches,",
        f"{total['writes'] / divisor:.1f} writes;",
        ", ".join(f"{name} {ms:.2f}" for name, ms in threads.items() if ms >= 0.01) + ";",
        ", ".join(
            f"{name} {count / height_count:.1f}"
            for name, count in (end.message_counts - start.message_counts).items()
        ),
        flush=True,
    )


def start_profiler(
    options: argparse.Namespace, phase: str, process_ids: list[int]
) -> subprocess.Popen[bytes] | None:
    if options.profile != phase:
        return None
    command = ["perf", "record", "-q", "-g", "-F", "4999", "--per-thread", "-m", "32", "-o", f"{phase}.perf"]
    profiler = subprocess.Popen([*command, "-p", ",".join(map(str, process_ids))])
    time.sleep(2)
    return profiler


def stop_profiler(profiler: subprocess.Popen[bytes] | None) -> None:
    if profiler:
        profiler.send_signal(signal.SIGINT)
        profiler.wait()


def steal_core(steal_percent: int) -> None:
    """It needs CAP_SYS_NICE."""
    confine_processes([os.getpid()], 1)
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while True:
        deadline = time.monotonic() + STEAL_PERIOD_S * steal_percent / 100
        while time.monotonic() < deadline:
            pass
        time.sleep(STEAL_PERIOD_S * (100 - steal_percent) / 100)


def measure_phases(options: argparse.Namespace, directory: Path, process_ids: list[int]) -> None:
    paused_count = 0 if options.all_present else (len(process_ids) - 1) // 3
    # The devnet's own client follows the last member.
    paused_ids, running_ids = process_ids[:paused_count], process_ids[paused_count:]
    url = json.loads((directory / "devnet.json").read_text())["nodes"][-1]["client_url"]
    for process_id in paused_ids:
        os.kill(process_id, signal.SIGSTOP)
    time.sleep(WARMUP_DURATION_S)
    if options.steal_percent:
        confine_processes(running_ids, 1)
        multiprocessing.Process(target=steal_core, args=(options.steal_percent,), daemon=True).start()
    profiler = start_profiler(options, "timely", running_ids)
    start = take_snapshot(running_ids, url)
    time.sleep(options.timely_s)
    end = take_snapshot(running_ids, url)
    stop_profiler(profiler)
    print_phase("timely", start, end, end.final_height - start.final_height)
    for repetition in range(0 if options.all_present else options.stalls):
        timely = take_snapshot(running_ids, url)
        os.kill(running_ids[repetition], signal.SIGSTOP)
        profiler = start_profiler(options, "stall", running_ids)
        time.sleep(options.stall_s)
        stop_profiler(profiler)
        profiler = start_profiler(options, "drain", running_ids)
        stalled = take_snapshot(running_ids, url)
        os.kill(running_ids[repetition], signal.SIGCONT)
        while (
            read_final_height(url)
            < timely.final_height + (time.monotonic() - timely.time_s) * 1000 / options.round_interval_ms - 2
        ):
            if time.monotonic() > stalled.time_s + DRAIN_TIMEOUT_S:
                print(f"the backlog has not ended within {DRAIN_TIMEOUT_S} s")
                break
            time.sleep(POLL_INTERVAL_S)
        time.sleep(POLL_INTERVAL_S)
        drained = take_snapshot(running_ids, url)
        stop_profiler(profiler)
        print_phase(
            "stall",
            timely,
            stalled,
            round((stalled.time_s - timely.time_s) * 1000 / options.round_interval_ms),
        )
        print_phase("drain", stalled, drained, max(drained.final_height - stalled.final_height, 1))
        time.sleep(3)


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--pelagic", default="target/release/pelagic")
    parser.add_argument("--validators", type=int, default=100)
    parser.add_argument("--round-interval-ms", type=int, default=500)
    parser.add_argument("--timely-s", type=float, default=15, help="the duration of the timely phase")
    parser.add_argument("--stall-s", type=float, default=15, help="the duration of each stall")
    parser.add_argument("--stalls", type=int, default=1, help="the number of stalls")
    parser.add_argument("--steal-percent", type=int, default=0, help="how much of the only core is taken")
    parser.add_argument("--all-present", action="store_true", help="pause nobody, and omit the stalls")
    parser.add_argument(
        "--profile", choices=["timely", "stall", "drain"], help="run perf in this phase, into PHASE.perf"
    )
    parser.add_argument("--parent-directory", default=".", help="where the devnet stores its data")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.parent_directory) as parent:
        directory = Path(parent, "devnet")
        command = [
            options.pelagic,
            "devnet",
            "--directory",
            directory,
            "--validators",
            str(options.validators),
        ]
        command += [
            "--round-interval-ms",
            str(options.round_interval_ms),
            "--churn",
            "0",
            "--epoch-length",
            "432000",
        ]
        command += ["--phase-window-ms", "4000"]
        devnet = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        process_ids = []
        try:
            process_ids = wait_for_genesis(devnet, directory)
            measure_phases(options, directory, process_ids)
        finally:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGCONT)
            devnet.terminate()
            devnet.wait()
    return 0


if __name__ == "__main__":
    sys.exit(main())
