#!/usr/bin/env python3
"""Summarizes each phase of a job.

The argument has one directory per host, with samples.jsonl of sample_host.py, and on a client host
also phases.jsonl of run_host.py. Utilization covers the time until 90% of the workers had finished.
"""

import argparse
import json
import statistics
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from run_host import BUCKETS_PER_DOUBLING

Record = dict[str, Any]


def load_records(path: Path) -> list[Record]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def get_percentile(values: list[float], share: float) -> float:
    return sorted(values)[min(len(values) - 1, int(share * len(values)))]


def get_nearest_sample(samples: list[Record], time: float) -> Record:
    return min(samples, key=lambda sample: float(abs(sample["time"] - time)))


def get_rates(samples: list[Record], start_time: float, end_time: float) -> dict[str, float]:
    first = get_nearest_sample(samples, start_time)
    last = get_nearest_sample(samples, max(end_time, first["time"] + 1))
    return {
        name: (value - first.get(name, 0)) / (last["time"] - first["time"])
        for name, value in last.items()
        if name != "time"
    }


def print_calls(reports: dict[str, Record]) -> None:
    workers = [worker for report in reports.values() for worker in report["workers"]]
    histograms: dict[str, Counter[float]] = defaultdict(Counter)
    for report in reports.values():
        for name, histogram in report["histograms"].items():
            histograms[name].update(
                {
                    2 ** (int(bucket) / BUCKETS_PER_DOUBLING) / 1000: count
                    for bucket, count in histogram.items()
                }
            )
    for name, histogram in histograms.items():
        latencies = sorted(histogram.elements())
        share = sum(worker["call_seconds"].get(name, 0) for worker in workers) / sum(
            w["seconds"] for w in workers
        )
        print(
            f"  {name}: {len(latencies)} calls, {share:.0%} of the workers' time; p50 "
            f"{get_percentile(latencies, 0.5):.1f}, p99 {get_percentile(latencies, 0.99):.1f}, "
            f"max {latencies[-1]:.0f} ms"
        )


def print_rates(role: str, rates: dict[str, dict[str, float]]) -> None:
    print(f"  {role}, per second: mean, maximum")
    for name in sorted({name for host_rates in rates.values() for name in host_rates}):
        values = {host: host_rates.get(name, 0) for host, host_rates in rates.items()}
        top_host = max(values, key=values.__getitem__)
        if values[top_host] >= 0.005:
            mean = statistics.mean(values.values())
            print(f"    {name}: {mean:.3f}, {values[top_host]:.3f} on {top_host}")


def print_phase(reports: dict[str, Record], samples: dict[str, list[Record]]) -> None:
    workers = [worker for report in reports.values() for worker in report["workers"]]
    durations = {
        "workers": [worker["seconds"] for worker in workers],
        "hosts": [
            max(worker["seconds"] for worker in report["workers"]) for report in reports.values()
        ],
    }
    for name, seconds in durations.items():
        print(
            f"  {len(seconds)} {name}: half at {get_percentile(seconds, 0.5):.2f} s, "
            f"90% at {get_percentile(seconds, 0.9):.2f} s, the last at {max(seconds):.2f} s"
        )
    print("  errors:", [worker["error"] for worker in workers if worker["error"]])
    print_calls(reports)
    start_time = next(iter(reports.values()))["start_time"]
    end_time = start_time + get_percentile(durations["workers"], 0.9)
    rates = {
        host: get_rates(host_samples, start_time, end_time)
        for host, host_samples in samples.items()
    }
    print_rates("clients", {host: rates[host] for host in reports})
    print_rates("other hosts", {host: rates[host] for host in samples if host not in reports})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    directory = parser.parse_args().directory
    samples = {path.parent.name: load_records(path) for path in directory.glob("*/samples.jsonl")}
    phases: dict[str, dict[str, Record]] = defaultdict(dict)
    for path in directory.glob("*/phases.jsonl"):
        for report in load_records(path):
            phases[f"{report['name']}: {report['phase']}"][path.parent.name] = report
    for name, reports in phases.items():
        print(name)
        print_phase(reports, samples)


if __name__ == "__main__":
    main()
