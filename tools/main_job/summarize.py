#!/usr/bin/env python3
"""Summarizes each phase of a run. The exit status is 1 if a host has reported an error."""

import argparse
import json
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any

BUCKETS_PER_DOUBLING = 16

Report = dict[str, Any]
Counters = dict[str, float]


def merge_pairs(pair_lists: Iterable[list[list[int]]]) -> Counter[int]:
    totals: Counter[int] = Counter()
    for pairs in pair_lists:
        totals.update({key: count for key, count in pairs})
    return totals


def get_percentile_ms(histogram: Counter[int], share: float) -> float:
    remaining_count = share * histogram.total()
    for bucket in sorted(histogram):
        remaining_count -= histogram[bucket]
        if remaining_count <= 0:
            return float(2 ** (bucket / BUCKETS_PER_DOUBLING) / 1000)
    return 0


def format_percentiles(histogram: Counter[int]) -> str:
    return "p50 {:.1f}, p99 {:.1f}, max {:.0f} ms".format(
        *(get_percentile_ms(histogram, share) for share in (0.5, 0.99, 1))
    )


def get_quantile(values: list[float], share: float) -> float:
    return sorted(values)[min(len(values) - 1, int(share * len(values)))]


def subtract_samples(first: Counters, last: Counters) -> Counters:
    """A counter that has fallen is of a restarted process, and counts from 0."""
    return {
        name: value - first.get(name, 0) if value >= first.get(name, 0) else value
        for name, value in last.items()
    }


def sum_counters(counter_sets: Iterable[Counters]) -> Counters:
    totals: Counters = defaultdict(float)
    for counters in counter_sets:
        for name, value in counters.items():
            totals[name] += value
    return totals


def select_counters(counters: Counters, prefix: str) -> Counters:
    """Returns the counters below `prefix`, without it, in descending order."""
    pairs = sorted(counters.items(), key=lambda pair: -pair[1])
    return {name.split("/", 1)[1]: n for name, n in pairs if name.startswith(f"{prefix}/") and n}


def print_counters(label: str, counters: Counters, scale: float, limit: int = 12) -> None:
    pairs = [(name, value * scale) for name, value in counters.items()][:limit]
    if pairs:
        print(f"    {label}:", *(f"{name}={value:.3g}" for name, value in pairs if value >= 0.005))


def print_files(clients: list[Report], is_timed: bool) -> None:
    by_second = merge_pairs(report["file_counts_by_second"] for report in clients)
    histograms: dict[int, Counter[int]] = defaultdict(Counter)
    for report in clients:
        for second, pairs in report["histograms_by_scheduled_second"]:
            histograms[second].update(dict(pairs))
    seconds = clients[0]["stage"]["seconds"] if is_timed else max(r["seconds"] for r in clients)
    rate = sum(count for second, count in by_second.items() if second < seconds) / seconds
    longest_seconds = max(report["longest_seconds"] for report in clients)
    print(
        f"  {by_second.total()} files, {rate:.0f} files/s;",
        f"{format_percentiles(sum(histograms.values(), Counter()))};",
        f"longest call sequence {longest_seconds:.2f} s",
    )
    if is_timed:
        timeline = range(max(by_second) + 1)
        print("  files by second:", *(by_second[second] for second in timeline))
        p99_values = (get_percentile_ms(histograms[second], 0.99) for second in sorted(histograms))
        print("  p99 by second, ms:", *(f"{value:.0f}" for value in p99_values))


def print_calls(clients: list[Report]) -> None:
    for name in sorted({name for report in clients for name in report.get("call_histograms", {})}):
        histogram = merge_pairs(report["call_histograms"].get(name, []) for report in clients)
        print(f"    {name}: {format_percentiles(histogram)}")


def print_finish_times(name: str, seconds: list[float]) -> None:
    print(
        f"  {len(seconds)} {name}: half at {get_quantile(seconds, 0.5):.2f} s,",
        f"90% at {get_quantile(seconds, 0.9):.2f} s, the last at {max(seconds):.2f} s",
    )


def get_cores(report: Report, busy_seconds: float) -> Counters:
    """Returns the host's rates during the first `busy_seconds` of the phase."""
    first, *later_samples = report["samples"]
    end_time = report["start_time"] + busy_seconds
    last = min(later_samples, key=lambda sample: float(abs(sample["time"] - end_time)))
    differences = subtract_samples(first, last)
    return {name: value / differences["time"] for name, value in differences.items()}


def print_usage(
    role: str, reports: dict[str, Report], busy_seconds: float, file_count: int, is_verbose: bool
) -> None:
    cores = {host: get_cores(report, busy_seconds) for host, report in reports.items()}
    mean_cores = sum_counters(cores.values())
    samples = {host: report["samples"] for host, report in reports.items()}
    by_host = {host: subtract_samples(values[0], values[-1]) for host, values in samples.items()}
    totals = sum_counters(by_host.values())
    connections = max(s.get("connection_count", 0) for values in samples.values() for s in values)
    print(f"  {role}: at most {connections:.0f} connections")
    for prefix in ("cpu", "process"):
        print_counters(f"{prefix}, cores", select_counters(mean_cores, prefix), 1 / len(reports))
    steal = {host: rates.get("cpu/steal", 0) for host, rates in cores.items()}
    print_counters("most stolen cores", dict(sorted(steal.items(), key=lambda p: -p[1])), 1, 4)
    seconds = totals["time"] / len(reports)
    unit, scale = ("file", 1 / file_count) if file_count else ("second", 1 / seconds)
    print_counters(f"CPU ms per {unit}", select_counters(totals, "process"), 1000 * scale)
    print_counters(f"TCP per {unit}", select_counters(totals, "tcp"), scale)
    requests = select_counters(totals, "request_duration_seconds_count")
    if requests:
        print_counters(f"requests per {unit}", {"all": sum(requests.values()), **requests}, scale)
        durations = {
            name: totals[f"request_duration_seconds_sum/{name}"] / count
            for name, count in requests.items()
        }
        print_counters("mean ms in the server", durations, 1000, 8)
        print_counters(f"errors per {unit}", select_counters(totals, "request_errors_total"), scale)
        requests_by_host = {
            host: select_counters(counters, "request_duration_seconds_count")
            for host, counters in by_host.items()
        }
        busiest = max(requests_by_host, key=lambda host: sum(requests_by_host[host].values()))
        label = f"requests per second of {busiest}, the busiest"
        print_counters(label, requests_by_host[busiest], 1 / by_host[busiest]["time"], 8)
    if is_verbose:
        print_counters(f"events per {unit}", select_counters(totals, "events_total"), scale, 40)
        for prefix, factor in (("run_seconds", 1000), ("queue_seconds", 1000), ("switches", 1)):
            label = f"thread {prefix.replace('seconds', 'ms')} per {unit}"
            print_counters(label, select_counters(totals, f"thread_{prefix}"), factor * scale)


def print_phase(reports: dict[str, Report], is_verbose: bool) -> None:
    clients = {host: report for host, report in reports.items() if report["mount_count"]}
    servers = {host: report for host, report in reports.items() if host not in clients}
    client_list = list(clients.values())
    first = client_list[0]
    is_timed = first["phase"] == "publish" and not first["stage"]["files"]
    file_count = sum(
        report.get("open_count", 0) + sum(n for _, n in report.get("file_counts_by_second", []))
        for report in client_list
    )
    if errors := [error for report in reports.values() for error in report.get("errors", [])]:
        print(f"  {len(errors)} ERRORS:", *errors[:3], sep="\n    ")
    if first["phase"] == "open":
        print(f"  {file_count} open files")
    elif file_count:
        print_files(client_list, is_timed)
    print_calls(client_list)
    seconds = [report["seconds"] for report in client_list]
    if not is_timed:
        print_finish_times("hosts", seconds)
        last_hosts = sorted(clients, key=lambda host: -float(clients[host]["seconds"]))[:4]
        print("  last hosts:", *last_hosts)
        if pairs := [p for r in client_list for p in r.get("finish_seconds_by_worker", [])]:
            seconds = [worker_seconds for _, worker_seconds in pairs]
            print_finish_times("workers", seconds)
    for host in (host for host, report in servers.items() if report.get("is_victim")):
        print(f"  {first['stage']['fault']} of {host} at {first['stage']['fault_start_seconds']} s")
    if first["phase"] in ("publish", "open") or is_verbose:
        busy_seconds = first["stage"]["seconds"] if is_timed else get_quantile(seconds, 0.9)
        print_usage("clients", clients, busy_seconds, file_count, is_verbose)
        print_usage("servers", servers, busy_seconds, file_count, is_verbose)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="with a copy of each host's output directory")
    parser.add_argument("pattern", nargs="?", default="", help="selects by 'STAGE: PHASE'")
    parser.add_argument("--verbose", action="store_true", help="adds events and threads")
    options = parser.parse_args()
    phases: dict[str, dict[str, Report]] = defaultdict(dict)
    for path in sorted(options.directory.glob("*/phases.jsonl")):
        for report in map(json.loads, path.read_text().splitlines()):
            phases[f"{report['stage']['name']}: {report['phase']}"][path.parent.name] = report
    if not phases:
        parser.error(f"no subdirectory of {options.directory} has a phases.jsonl")
    for name, reports in phases.items():
        if re.search(options.pattern, name):
            print(name)
            print_phase(reports, options.verbose)
    return any(report.get("errors") for reports in phases.values() for report in reports.values())


if __name__ == "__main__":
    sys.exit(main())
