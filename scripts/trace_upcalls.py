#!/usr/bin/env python3
"""Prints where the callers of all FUSE mounts on this machine spend their time, per rename.

Run it as root on an otherwise idle machine, during `tetherfs bench publish`. It needs perf.
The columns are the count per rename, the mean duration in microseconds, and the median time from a
reply to the same thread's next upcall, which is mostly that thread's wake-up.
"""

import argparse
import collections
import re
import statistics
import subprocess
import tempfile
from typing import Iterator, NamedTuple

SYSTEM_CALLS = ("fdatasync", "fsync", "pwrite64", "sendto")
TRACEPOINTS = ["fuse:fuse_request_send", "fuse:fuse_request_end"] + [
    f"syscalls:sys_{edge}_{call}" for call in SYSTEM_CALLS for edge in ("enter", "exit")
]
EVENT_PATTERN = re.compile(r"\s*(.*?)\s+(\d+)\s+([\d.]+):\s+\w+:(\w+):(.*)")


class Span(NamedTuple):
    start_us: float
    end_us: float
    name: str
    thread_name: str
    thread_id: str


def record_events(seconds: float) -> list[str]:
    with tempfile.TemporaryDirectory() as directory:
        path = f"{directory}/perf.data"
        subprocess.run(["perf", "record", "--all-cpus", "--quiet", "--mmap-pages=1024",
                        f"--output={path}", f"--event={','.join(TRACEPOINTS)}",
                        "sleep", str(seconds)], check=True)
        return subprocess.check_output(
            ["perf", "script", f"--input={path}", "--fields=trace:comm,tid,time,event,trace"],
            text=True, errors="replace").splitlines()


def pair_events(lines: list[str]) -> Iterator[Span]:
    open_spans: dict[str, Span] = {}
    for match in filter(None, map(EVENT_PATTERN.match, lines)):
        thread_name, thread_id, seconds, event, details = match.groups()
        time_us, fields = float(seconds) * 1e6, details.split()
        is_upcall = event.startswith("fuse_")
        key = f"{fields[1]}/{fields[3]}" if is_upcall else thread_id
        if event == "fuse_request_send" or event.startswith("sys_enter_"):
            name = fields[6].strip("()") if is_upcall else event.removeprefix("sys_enter_")
            open_spans[key] = Span(time_us, time_us, name, thread_name, thread_id)
        elif key in open_spans:
            yield open_spans.pop(key)._replace(end_us=time_us)


def print_summary(spans: list[Span]) -> None:
    durations = collections.defaultdict(list)
    gaps = collections.defaultdict(list)
    last_upcalls: dict[str, Span] = {}
    for span in spans:
        durations[span.name].append(span.end_us - span.start_us)
        if span.name.startswith("FUSE_") and not span.name.startswith("FUSE_RELEASE"):
            if previous := last_upcalls.get(span.thread_id):
                gaps[previous.name].append(span.start_us - previous.end_us)
            last_upcalls[span.thread_id] = span
    rename_count = len(durations.get("FUSE_RENAME", [])) or 1
    for name, values in sorted(durations.items(), key=lambda item: -sum(item[1])):
        gap = f"{statistics.median(gaps[name]):.0f}" if gaps[name] else ""
        print(f"{name:16}{len(values) / rename_count:6.1f}{statistics.mean(values):7.0f}{gap:>6}")


def print_timeline(spans: list[Span]) -> None:
    indexes = [index for index, span in enumerate(spans) if span.name == "FUSE_CREATE"]
    if len(indexes) < 3:
        raise SystemExit(f"expected at least 3 FUSE_CREATE upcalls, but found {len(indexes)}")
    begin, end = indexes[len(indexes) // 2:][:2]
    for span in spans[begin:end]:
        print(f"{span.start_us - spans[begin].start_us:6.0f} {span.thread_name:16}"
              f"{span.name:16}{span.end_us - span.start_us:6.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=0.5)
    parser.add_argument("--timeline", action="store_true",
                        help="also print the start and duration of each step of one publication")
    arguments = parser.parse_args()
    spans = sorted(pair_events(record_events(arguments.seconds)))
    print_summary(spans)
    if arguments.timeline:
        print_timeline(spans)


if __name__ == "__main__":
    main()
