"""Prints the measurements and verdicts of a record."""

from collections import Counter, defaultdict

from .analysis import Analysis, compute_percentile
from .mutations import generate_mutations
from .promises import PROMISES

PRINTED_VIOLATION_COUNT = 5


def format_distribution(values: list[float]) -> str:
    labels = {"p50": 50, "p99": 99, "maximum": 100}
    return ", ".join(
        f"{label} {compute_percentile(values, percent):.2f}" for label, percent in labels.items()
    )


def print_measurements(analysis: Analysis) -> None:
    record, latencies = analysis.record, analysis.measure_latencies()
    fork_count = sum(count > 1 for count in Counter(block.height for block in record.blocks).values())
    print(
        f"{record.parameters}: {len(analysis.chain)} heights, {fork_count} with forks, {len(record.exchanges)} exchanges"
    )
    print("process events:", dict(Counter(event.action for event in record.process_events)))
    print("load average:", format_distribution(record.load_averages))
    print("delay of the harness, s:", format_distribution(record.harness_delays))
    print("latency, s:", format_distribution(list(latencies.values())))
    scenario_latencies = defaultdict(list)
    for height, latency in latencies.items():
        names = [name for start_time, name in record.scenarios if start_time < record.due_times[height]]
        scenario_latencies[names[-1] if names else "no faults"].append(latency)
    for name, values in scenario_latencies.items():
        print(f"  {name}: {format_distribution(values)}")
    for outage, time in analysis.resumption_times.items():
        name = max(scenario for scenario in record.scenarios if scenario[0] < outage.start_time)[1]
        print(f"first new certificate after the outage of {name}: {time - outage.end_time:.2f} s")
    handoffs = [
        f"{duration:.1f}" if is_adopted else "carried over"
        for is_adopted, duration in analysis.measure_handoffs().values()
    ]
    print(f"handoffs, s (limit {record.parameters.handoff_timeout:.1f}):", ", ".join(handoffs))


def report_promises(analysis: Analysis) -> bool:
    """Prints a verdict per promise, and returns whether all held."""
    violation_count = 0
    for promise, checks in PROMISES.items():
        violations = {check.__name__: list(check(analysis)) for check in checks}
        print(f"{promise}: {'FAILED' if any(violations.values()) else 'passed'}")
        for name, messages in violations.items():
            violation_count += len(messages)
            for index, message in enumerate(messages[:PRINTED_VIOLATION_COUNT], start=1):
                print(f"  {name}, {index} of {len(messages)}: {message}")
    return violation_count == 0


def report_mutations(analysis: Analysis) -> bool:
    """Returns whether each falsified copy of the record causes a violation that the record itself lacks."""
    results = []
    for check, defect, record in generate_mutations(analysis):
        is_detected = bool(set(check(Analysis(record))) - set(check(analysis)))
        results.append((check, is_detected))
        if not is_detected:
            print(f"{check.__name__} FAILED to detect {defect}")
    detected_checks = [check for check, is_detected in results if is_detected]
    print(
        f"falsified records: {len(detected_checks)} of {len(results)} detected,",
        f"by {len(set(detected_checks))} of {sum(map(len, PROMISES.values()))} checks",
    )
    return len(detected_checks) == len(results)
