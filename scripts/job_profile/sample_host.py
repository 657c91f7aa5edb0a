#!/usr/bin/env python3
"""Prints this host's cumulative use of processors, disk and network as one JSON line per second."""

import argparse
import json
import re
import time
import urllib.request
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_SECOND = 100
METRIC_PATTERN = (
    r"^tetherfs_server_(shard_busy_seconds_total|request_duration_seconds_(?:sum|count))"
    r'\{\w+="(.*)"\} (\S+)$'
)


def read_counters(options: argparse.Namespace) -> dict[str, float]:
    counters: dict[str, float] = defaultdict(float, time=time.time())
    for state, ticks in zip(CPU_STATES, Path("/proc/stat").read_text().split()[1:]):
        counters[f"cpu/{state}"] = int(ticks) / TICKS_PER_SECOND
    for path in Path("/proc").glob("[0-9]*/stat"):
        with suppress(FileNotFoundError, ProcessLookupError):
            name, fields = path.read_text().split("(", 1)[1].rsplit(")", 1)
            if name in options.process:
                counters[f"process/{name}"] += (
                    sum(map(int, fields.split()[11:13])) / TICKS_PER_SECOND
                )
    counters["disk_busy_seconds"] = (
        int(Path(f"/sys/block/{options.disk}/stat").read_text().split()[9]) / 1000
    )
    for name in ("tx_bytes", "tx_packets"):
        counters[name] = int(
            Path(f"/sys/class/net/{options.interface}/statistics/{name}").read_text()
        )
    if options.metrics_url:
        # A killed server has no metrics.
        with suppress(OSError), urllib.request.urlopen(options.metrics_url, timeout=1) as response:
            for name, label, value in re.findall(
                METRIC_PATTERN, response.read().decode(), re.MULTILINE
            ):
                counters[f"{name}/{label}"] = float(value)
    return counters


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--disk", required=True, help="a name in /sys/block")
    parser.add_argument("--interface", required=True, help="a name in /sys/class/net")
    parser.add_argument(
        "--process", action="append", default=[], help="a process name whose CPU time is reported"
    )
    parser.add_argument("--metrics-url", help="of this host's server")
    options = parser.parse_args()
    while True:
        print(
            json.dumps({name: round(value, 3) for name, value in read_counters(options).items()}),
            flush=True,
        )
        time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    main()
