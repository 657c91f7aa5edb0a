#!/usr/bin/env python3
"""Measures an 11+4 cluster of 15 servers with 3 disks each: both placements of chunks, conversion,
reads, degraded reads and the repair of a disk. Needs root, and 30 GB in TMPDIR."""

import argparse
import os
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from loop_cluster import MEBIBYTE, LoopCluster, run_command, wait_until

ROUND_COUNT = 3
FILE_COUNT = 4


def count_fragment_bytes(disk: Path) -> int:
    return sum(path.stat().st_size for path in disk.glob("chunks/*.fragments/*"))


class Benchmark:
    def __init__(self, cluster: LoopCluster, file_bytes: int) -> None:
        self.cluster = cluster
        self.file_bytes = file_bytes
        self.source = cluster.directory / "source"
        self.source.write_bytes(os.urandom(file_bytes))

    def get_cpu_seconds(self) -> float:
        servers = self.cluster.get_status()["servers"]
        return float(sum(server["cpu_microseconds"] for server in servers) / 1e6)

    @contextmanager
    def measure_step(self, label: str, byte_count: int) -> Iterator[None]:
        initial_cpu_seconds = self.get_cpu_seconds()
        start_time = time.monotonic()
        yield
        seconds = time.monotonic() - start_time
        cpu_seconds = self.get_cpu_seconds() - initial_cpu_seconds
        print(f"{label}: {byte_count / seconds / 1e6:.1f} MB/s for {seconds:.1f} s, "
              f"{cpu_seconds / byte_count * 1e9:.2f} server CPU seconds per GB", flush=True)

    def transfer_file(self, command: str, name: str) -> None:
        with self.source.open("rb") as source:
            subprocess.run([self.cluster.binary, "fs", command, "--config", self.cluster.config,
                            f"/{name}"], stdin=source, stdout=subprocess.DEVNULL, check=True)

    def transfer_files(self, label: str, command: str, prefix: str) -> None:
        with self.measure_step(label, FILE_COUNT * self.file_bytes), ThreadPoolExecutor() as pool:
            list(pool.map(lambda index: self.transfer_file(command, f"{prefix}-{index}"),
                          range(FILE_COUNT)))

    def select_placement(self, placement: str) -> None:
        """Clients write runs only while a code is configured. Nothing is converted yet."""
        self.cluster.run_admin("configure", "--encode-after-seconds", 100000, "--erasure-code",
                               "11+4" if placement == "runs" else "off")

    def remove_files(self, names: list[str], remaining_count: int) -> None:
        for name in names:
            self.cluster.run_admin("fs", "rm", f"/{name}")
        wait_until("the files are freed", lambda: remaining_count * self.file_bytes >= sum(
            group.get("chunk_bytes", 0) for group in self.cluster.get_status()["groups"]))

    def measure_single_writer(self) -> None:
        placements = ["round-robin", "runs"]
        for _ in range(ROUND_COUNT):
            for placement in placements:
                self.select_placement(placement)
                with self.measure_step(f"one writer, {placement}", self.file_bytes):
                    self.transfer_file("put", placement)
            self.remove_files(placements, 0)

    def write_coded_files(self, placement: str) -> None:
        cluster = self.cluster
        self.select_placement(placement)
        self.transfer_files(f"{FILE_COUNT} writers, {placement}", "put", "coded")
        with self.measure_step("conversion", FILE_COUNT * self.file_bytes):
            cluster.run_admin("configure", "--erasure-code", "11+4", "--encode-after-seconds", 0)
            cluster.wait_until_converted()

    def measure_deletion(self, placement: str) -> None:
        self.write_coded_files(placement)
        initial_bytes = self.cluster.sum_counter("stripe_bytes_repacked")
        self.remove_files(["coded-0"], FILE_COUNT - 1)
        self.cluster.wait_until_converted()
        byte_count = self.cluster.sum_counter("stripe_bytes_repacked") - initial_bytes
        print(f"{placement}: {byte_count / self.file_bytes:.2f} bytes repacked per deleted byte")
        self.remove_files([f"coded-{index}" for index in range(1, FILE_COUNT)], 0)

    def measure_reads_and_repair(self) -> None:
        cluster = self.cluster
        self.write_coded_files("runs")
        raw_bytes = sum(512 * path.stat().st_blocks for server in cluster.processes
                        for path in cluster.list_files(server, "*"))
        print(f"{raw_bytes / FILE_COUNT / self.file_bytes:.3f} raw bytes per stored byte")
        self.select_placement("round-robin")
        self.transfer_files(f"{FILE_COUNT} writers, round-robin", "put", "replicated")
        disk = cluster.mount_points[1][-1]
        disk_id = cluster.get_disk_id(disk)
        lost_bytes = count_fragment_bytes(disk)
        for label in ("coded read", "coded read without a disk"):
            if label != "coded read":
                run_command("umount", "--lazy", cluster.mount_points[1].pop())
                wait_until("the disk is missing",
                           lambda: cluster.get_status()["coding"]["offline_fragment_count"] > 0)
            for _ in range(ROUND_COUNT):
                self.transfer_files("replicated read", "cat", "replicated")
                self.transfer_files(label, "cat", "coded")
        print(f"{cluster.sum_counter('degraded_reads')} reads were decoded")
        with self.measure_step("repair", lost_bytes):
            cluster.run_admin("disk", "fail", disk_id)
            cluster.wait_until_healthy()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--file-mebibytes", type=int, default=512)
    arguments = parser.parse_args()
    with LoopCluster(arguments.binary, disk_mebibytes=8192) as cluster:
        cluster.server_settings += "disk_timeout_seconds = 3600\n"
        cluster.format_cluster(cluster.binary, 15, "--cores", 1, "--partitions", 15,
                               "--orphan-grace-seconds", 3)
        for server in cluster.processes:
            cluster.add_disks(server, 3)
        cluster.wait_until_healthy()
        benchmark = Benchmark(cluster, arguments.file_mebibytes * MEBIBYTE)
        benchmark.measure_single_writer()
        benchmark.measure_deletion("round-robin")
        benchmark.measure_deletion("runs")
        benchmark.measure_reads_and_repair()


if __name__ == "__main__":
    main()
