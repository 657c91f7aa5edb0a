#!/usr/bin/env python3
"""Runs one host's share of a publication job, and prints one JSON line for each phase.

Every host runs this with the same options, except for --host-index and its own mounts. In the phase
`publish`, each worker writes, syncs, closes and renames --files files. In `verify`, a worker of the
next host reads them. The exit status is 1 if a call failed or a file had wrong content.
"""

import argparse
import hashlib
import json
import math
import multiprocessing
import os
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

BUCKETS_PER_DOUBLING = 8
START_DELAY_SECONDS = 3


class Worker:
    def __init__(self, options: argparse.Namespace, local_index: int) -> None:
        self.options = options
        self.host_worker_count = len(options.mounts) * options.workers_per_mount
        self.index = options.host_index * self.host_worker_count + local_index
        self.root: Path = options.mounts[local_index % len(options.mounts)] / options.name
        self.call_seconds: dict[str, float] = defaultdict(float)
        self.histograms: dict[str, Counter[int]] = defaultdict(Counter)

    @contextmanager
    def time_call(self, name: str) -> Iterator[None]:
        start_time = time.monotonic()
        yield
        seconds = time.monotonic() - start_time
        self.call_seconds[name] += seconds
        self.histograms[name][
            math.ceil(math.log2(max(seconds * 1e6, 1)) * BUCKETS_PER_DOUBLING)
        ] += 1

    def get_project_path(self, worker_index: int) -> Path:
        project_count = math.ceil(
            self.options.host_count * self.host_worker_count / self.options.project_size
        )
        return self.root / f"project-{worker_index % project_count}"

    def get_content(self, name: str) -> bytes:
        return hashlib.shake_128(name.encode()).digest(self.options.content_bytes)

    def prepare(self) -> None:
        for name in ("output", f"private-{self.index}"):
            with self.time_call("mkdir"):
                (self.get_project_path(self.index) / name).mkdir(parents=True, exist_ok=True)

    def publish(self) -> None:
        project_path = self.get_project_path(self.index)
        for file_index in range(self.options.files):
            name = f"{self.index}-{file_index}"
            content = self.get_content(name)
            temporary_path = (
                project_path
                / ("output" if file_index % 2 else f"private-{self.index}")
                / f"{name}.tmp"
            )
            with self.time_call("create"):
                descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL)
            with self.time_call("write"):
                if os.write(descriptor, content) != len(content):
                    raise OSError(f"short write to {temporary_path}")
            with self.time_call("fsync"):
                os.fsync(descriptor)
            with self.time_call("close"):
                os.close(descriptor)
            with self.time_call("rename"):
                os.rename(temporary_path, project_path / "output" / name)

    def verify(self) -> None:
        writer_index = (self.index - self.host_worker_count) % (
            self.options.host_count * self.host_worker_count
        )
        for file_index in range(self.options.files):
            name = f"{writer_index}-{file_index}"
            with self.time_call("read"):
                content = (self.get_project_path(writer_index) / "output" / name).read_bytes()
            if content != self.get_content(name):
                raise OSError(f"{name} has wrong content")


def run_worker(
    options: argparse.Namespace, local_index: int, phase: str, start_time: float
) -> dict[str, Any]:
    worker = Worker(options, local_index)
    time.sleep(max(0, start_time - time.time()))
    error_message = None
    try:
        getattr(worker, phase)()
    except OSError as error:
        error_message = str(error)
    return {
        "index": worker.index,
        "seconds": time.time() - start_time,
        "error": error_message,
        "call_seconds": worker.call_seconds,
        "histograms": worker.histograms,
    }


def wait_for_hosts(options: argparse.Namespace, phase: str) -> float:
    """Returns the same start time on every host, once all have called this."""
    directory: Path = options.mounts[0] / options.name / f"barrier-{phase}"
    directory.mkdir(parents=True, exist_ok=True)
    (directory / f"{time.time()}_{options.host_index}").touch()
    while len(names := os.listdir(directory)) < options.host_count:
        time.sleep(0.5)
    return max(float(name.split("_")[0]) for name in names) + START_DELAY_SECONDS


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", help="a new directory in the root of the mounts")
    parser.add_argument("mounts", nargs="+", type=Path)
    parser.add_argument("--host-index", type=int, default=0)
    parser.add_argument("--host-count", type=int, default=1)
    parser.add_argument("--workers-per-mount", type=int, default=1)
    parser.add_argument(
        "--project-size", type=int, default=50, help="workers that share an output directory"
    )
    parser.add_argument("--files", type=int, default=100, help="per worker")
    parser.add_argument("--content-bytes", type=int, default=4096)
    options = parser.parse_args()
    worker_count = len(options.mounts) * options.workers_per_mount
    has_failed = False
    with multiprocessing.Pool(worker_count) as pool:
        for phase in ("prepare", "publish", "verify"):
            start_time = wait_for_hosts(options, phase)
            workers = pool.starmap(
                run_worker,
                [(options, index, phase, start_time) for index in range(worker_count)],
                1,
            )
            histograms: dict[str, Counter[int]] = defaultdict(Counter)
            for worker in workers:
                has_failed |= worker["error"] is not None
                for name, histogram in worker.pop("histograms").items():
                    histograms[name].update(histogram)
            print(
                json.dumps(
                    {
                        "name": options.name,
                        "phase": phase,
                        "start_time": start_time,
                        "workers": workers,
                        "histograms": histograms,
                    }
                ),
                flush=True,
            )
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
