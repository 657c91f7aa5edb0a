#!/usr/bin/env python3
"""Measures recovery on three local servers: a restart of all under load, fsck, and a refill.

One `mix` run preloads the tree and supplies the load. All servers are killed several times during
that run, because the stall depends on how much of the log they have to replay.
"""

import argparse
import json
import os
import select
import shutil
import signal
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

SERVER_IDS = (1, 2, 3)
HEALTH_TIMEOUT_SECONDS = 600
FILES_PER_IMPORT = 20_000


class Cluster:
    def __init__(self, program: Path, directory: Path, core_count: int) -> None:
        self.program = program
        self.directory = directory
        self.core_count = core_count

    def make_command(self, *arguments: object) -> list[str]:
        return [str(item) for item in (self.program, *arguments, "--json", "--config",
                                       self.directory / "admin.toml")]

    def run_command(self, *arguments: object) -> Any:
        return json.loads(subprocess.check_output(self.make_command(*arguments)))

    def start_servers(self) -> None:
        subprocess.run([self.program, "cluster", "start", self.directory, "--cores",
                        str(self.core_count)], check=True, stdout=subprocess.DEVNULL)

    def stop_servers(self) -> None:
        subprocess.run([self.program, "cluster", "stop", self.directory], check=True,
                       stdout=subprocess.DEVNULL)

    def get_pid(self, server_id: int) -> int:
        return int((self.directory / f"server-{server_id}/pid").read_text())

    def read_cpu_ticks(self) -> Counter[str]:
        """Returns the user and system time of all servers, by the kind of thread."""
        ticks: Counter[str] = Counter()
        for server_id in SERVER_IDS:
            for path in Path(f"/proc/{self.get_pid(server_id)}/task").glob("*/stat"):
                fields = path.read_text().split()
                ticks[fields[1].strip("()-0123456789")] += int(fields[13]) + int(fields[14])
        return ticks

    def kill_servers(self, *server_ids: int) -> None:
        descriptors = [os.pidfd_open(self.get_pid(server_id)) for server_id in server_ids]
        for descriptor in descriptors:
            signal.pidfd_send_signal(descriptor, signal.SIGKILL)
        for descriptor in descriptors:
            select.select([descriptor], [], [])
            os.close(descriptor)

    def wait_until_healthy(self) -> None:
        deadline = time.monotonic() + HEALTH_TIMEOUT_SECONDS
        while subprocess.run(self.make_command("status"), capture_output=True).returncode != 0:
            if time.monotonic() > deadline:
                raise TimeoutError(f"the cluster is not healthy after {HEALTH_TIMEOUT_SECONDS} s")
            time.sleep(0.2)


def import_small_files(cluster: Cluster, source: Path, file_count: int) -> None:
    for index in range(FILES_PER_IMPORT):
        path = source / str(index // 200) / f"sample-{index}"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(os.urandom(512))
    for index in range(file_count // FILES_PER_IMPORT):
        subprocess.run([cluster.program, "fs", "import", "--config",
                        cluster.directory / "admin.toml", source, f"/import-{index}"],
                       check=True, capture_output=True)


def measure_cpu_time(cluster: Cluster, seconds: int, rate: int) -> None:
    start_ticks = cluster.read_cpu_ticks()
    time.sleep(seconds)
    ticks = cluster.read_cpu_ticks() - start_ticks
    scale = 1e6 / os.sysconf("SC_CLK_TCK") / seconds / rate
    print(f"server CPU per operation: {ticks.total() * scale:.0f} us;",
          ", ".join(f"{name} {count * scale:.0f}" for name, count in ticks.most_common(6)),
          flush=True)


def measure_restarts(cluster: Cluster, arguments: argparse.Namespace) -> None:
    interval = arguments.interval_seconds
    # The first interval has no fault, and the last one has an fsck.
    command = cluster.make_command(
        "bench", "mix", "--no-cache", "--clients", 1200, "--threads", 8, "--files", arguments.files,
        "--rate", arguments.rate, "--seconds", interval * (arguments.restarts + 2),
        "--timeline-ms", 1000, "--no-server-figures")
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                          text=True) as bench:
        assert bench.stderr is not None
        if not any(line.startswith("Measuring") for line in bench.stderr):
            raise RuntimeError("the preload failed")
        start_time = time.monotonic()
        measure_cpu_time(cluster, interval, arguments.rate)
        for index in range(1, arguments.restarts + 2):
            time.sleep(max(0.0, start_time + index * interval + 1 - time.monotonic()))
            if index <= arguments.restarts:
                cluster.kill_servers(*SERVER_IDS)
                cluster.start_servers()
            else:
                measure_fsck(cluster, "fsck under load")
        output, errors = bench.communicate()
    if bench.returncode != 0:
        raise RuntimeError(f"bench failed: {errors}{output[:2000]}")
    timeline = json.loads(output)["timeline"]
    for index, name in enumerate(["no fault", *["restart"] * arguments.restarts, "fsck"]):
        seconds = timeline[index * interval:(index + 1) * interval]
        print(f"{name}: slowest operation {max(item['max_ms'] for item in seconds):.0f} ms;",
              "per second:", *(f"{item['max_ms']:.0f}" for item in seconds[:12]), flush=True)


def measure_fsck(cluster: Cluster, name: str) -> None:
    start_time = time.monotonic()
    report = cluster.run_command("fsck")
    print(f"{name}: {time.monotonic() - start_time:.1f} s for {report['object_count']} objects "
          f"with {report['allocated_bytes'] >> 20} MiB, in {report['scan_count']} scans",
          flush=True)


def measure_refill(cluster: Cluster) -> None:
    cluster.wait_until_healthy()
    cluster.kill_servers(3)
    data_directory = cluster.directory / "server-3/data"
    shutil.rmtree(data_directory)
    start_time = time.monotonic()
    cluster.start_servers()
    cluster.wait_until_healthy()
    duration = time.monotonic() - start_time
    size = subprocess.run(["du", "-sh", data_directory / "store"], capture_output=True, text=True)
    print(f"refill: {duration:.1f} s for a store of {size.stdout.split()[0]}", flush=True)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("program", type=Path, help="the tetherfs executable")
    parser.add_argument("--files", type=int, default=3_000_000, help="empty files to preload")
    parser.add_argument("--content-files", type=int, default=100_000,
                        help="files of 512 bytes to preload")
    parser.add_argument("--cores", type=int, default=4, help="event loops per server")
    parser.add_argument("--rate", type=int, default=50_000, help="mix operations per second")
    parser.add_argument("--restarts", type=int, default=3, help="kills of all servers")
    parser.add_argument("--interval-seconds", type=int, default=40, help="time between kills")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(arguments.program.resolve(), Path(directory) / "cluster", arguments.cores)
        try:
            cluster.start_servers()
            import_small_files(cluster, Path(directory) / "source", arguments.content_files)
            measure_restarts(cluster, arguments)
            measure_fsck(cluster, "idle fsck")
            measure_refill(cluster)
        finally:
            cluster.stop_servers()


if __name__ == "__main__":
    main()
