#!/usr/bin/env python3
"""Verifies every byte of an 11+4 cluster through a power loss, flipped bits, and the loss of a
failure domain plus a disk, while clients publish files. Needs root, and 20 GB in TMPDIR."""

import argparse
import itertools
import json
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from loop_cluster import DOMAIN_COUNT, MEBIBYTE, LoopCluster, shut_down_file_system, wait_until

SERVER_COUNT = 15
DISK_COUNT = 3


class FaultCheck:
    def __init__(self, cluster: LoopCluster, first_binary: Path, max_file_bytes: int) -> None:
        self.cluster = cluster
        self.first_binary = first_binary
        self.sizes = [size for size in (4096 << shift for shift in range(0, 19, 2))
                      if size <= max_file_bytes]
        self.files: dict[str, int] = {}
        self.stop_event = threading.Event()

    def publish_file(self, binary: Path, name: str, byte_count: int) -> None:
        self.cluster.publish_file(binary, name, byte_count)
        self.files[name] = byte_count

    def verify_files(self, binary: Path) -> None:
        files = dict(self.files)
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(lambda name: self.cluster.verify_file(binary, name, files[name]), files))
        print(f"verified {len(files)} files with {sum(files.values()) // MEBIBYTE} MiB", flush=True)

    def run_publishers(self) -> None:
        """Keeps one file per round for later checks. `bench publish` checks its own."""
        for index in itertools.count():
            if self.stop_event.is_set():
                return
            max_bytes = self.sizes[-1 - index % len(self.sizes)]
            is_first_cycle = index < len(self.sizes)
            self.publish_file(self.cluster.binary, f"new-{index}", max_bytes if is_first_cycle
                              else random.randint(4096, min(max_bytes, 32 * MEBIBYTE)))
            self.cluster.run_admin("bench", "publish", "--seconds", 3, "--rate", 4, "--clients", 2,
                                   "--threads", 1, "--timeout-seconds", 300, "--no-server-figures",
                                   "--content-bytes", min(max_bytes, 4 * MEBIBYTE))

    def write_and_upgrade(self) -> None:
        cluster = self.cluster
        cluster.format_cluster(self.first_binary, SERVER_COUNT, "--cores", 1, "--partitions", 15,
                               "--orphan-grace-seconds", 10)
        small_sizes = [random.randint(4096, 6 * MEBIBYTE) for _ in range(30)]
        for index, size in enumerate(self.sizes + small_sizes):
            self.publish_file(self.first_binary, f"old-{index}", size)
        for server in list(cluster.processes):
            if self.first_binary != cluster.binary:
                cluster.kill_server(server)
                cluster.start_server(server, cluster.binary)
                cluster.wait_until_healthy()
            cluster.add_disks(server, DISK_COUNT)
        wait_until("the upgrade is complete", lambda: cluster.get_status()["feature_version"] >= 5)

    def cut_power_during_conversion(self) -> None:
        cluster = self.cluster
        cluster.run_admin("configure", "--erasure-code", "11+4", "--encode-after-seconds", 1)
        wait_until("the conversion runs", lambda: len(cluster.list_files(1, "*.fragments")) >= 12)
        copy_count = sum(len(cluster.list_files(server, "*[0-9]")) for server in cluster.processes)
        cluster.cut_power(list(cluster.processes))
        print(f"all servers lost power with {copy_count} chunk files left", flush=True)
        assert copy_count > 0, "the conversion ended before the power loss"
        self.verify_files(self.first_binary)
        cluster.wait_until_healthy()

    def flip_bits(self) -> None:
        flip_count = 0
        for path in [path for server in (1, 2, 3) for path in
                     self.cluster.list_files(server, "*.fragments") if path.suffix != ".tmp"]:
            try:
                with path.open("r+b") as file:
                    offset = file.seek(random.randrange(4096, file.seek(0, 2)))
                    value = file.read(1)[0]
                    file.seek(offset)
                    file.write(bytes([value ^ 1]))
                flip_count += 1
            except FileNotFoundError:
                pass  # Its stripe has been repacked.
        print(f"flipped a bit in {flip_count} fragments", flush=True)
        self.verify_files(self.cluster.binary)
        print(self.cluster.run_admin("scrub"), end="")
        assert self.cluster.sum_counter("fragments_damaged") > 0, "no flipped bit was detected"

    def lose_domain_and_disk(self) -> None:
        cluster = self.cluster
        lost_servers = range(1, SERVER_COUNT + 1, DOMAIN_COUNT)
        failed_disk = cluster.mount_points[2][-1]
        failed_id = cluster.get_disk_id(failed_disk)
        shut_down_file_system(failed_disk)
        for server in lost_servers:
            cluster.kill_server(server)
        self.verify_files(cluster.binary)
        self.verify_files(self.first_binary)
        print(f"{cluster.sum_counter('degraded_reads')} reads were decoded", flush=True)
        for _ in lost_servers:
            cluster.add_disks(cluster.add_server("new-rack"), DISK_COUNT)
        wait_until("the new servers are active", lambda: all(
            server["membership"] != "joining" for server in cluster.get_status()["servers"]))
        for server in lost_servers:
            cluster.run_admin("remove-server", server)
        cluster.run_admin("disk", "remove", failed_id)
        cluster.discard_last_disk(2)
        cluster.wait_until_healthy()

    def remove_disk_and_files(self) -> None:
        cluster = self.cluster
        cluster.run_admin("disk", "remove", cluster.get_disk_id(cluster.mount_points[3][-1]))
        cluster.discard_last_disk(3)
        for name in list(self.files)[::3]:
            cluster.run_admin("fs", "rm", f"/{name}")
            del self.files[name]

    def check_final_state(self) -> None:
        cluster = self.cluster

        def are_files_freed() -> bool:
            report = json.loads(cluster.run_admin("fsck", "--json"))
            return bool(report["orphan_count"] == report["unreferenced_chunk_count"] == 0)

        wait_until("the deleted files are freed", are_files_freed)
        cluster.wait_until_converted()
        live_bytes = cluster.get_status()["coding"]["coded_bytes"]

        def list_all_files() -> list[Path]:
            return [path for server in cluster.processes
                    for path in cluster.list_files(server, "*")]

        wait_until("the listed fragments are the only files", lambda: len(list_all_files())
                   == cluster.get_status()["coding"]["fragment_count"], timeout_seconds=30)
        ratio = sum(path.stat().st_blocks for path in list_all_files()) * 512 / live_bytes
        print(f"{ratio:.3f} raw bytes per stored byte")
        assert ratio < 1.5
        print(cluster.run_admin("fsck"), end="")
        assert ": 0 files were corrupt" in cluster.run_admin("scrub")
        # Reads depend on the rebuilt fragments while another domain is down.
        for server in range(2, SERVER_COUNT + 1, DOMAIN_COUNT):
            cluster.kill_server(server)
        self.verify_files(cluster.binary)

    def run_steps(self) -> None:
        self.write_and_upgrade()
        with ThreadPoolExecutor(1) as pool:
            publishers = pool.submit(self.run_publishers)
            try:
                self.cut_power_during_conversion()
                self.flip_bits()
                self.lose_domain_and_disk()
                self.remove_disk_and_files()
            finally:
                self.stop_event.set()
            publishers.result()
        self.check_final_state()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--previous-binary", type=Path,
                        help="an earlier release, which writes the first files and reads all")
    parser.add_argument("--max-file-mebibytes", type=int, default=1024)
    arguments = parser.parse_args()
    with LoopCluster(arguments.binary, disk_mebibytes=4096) as cluster:
        first_binary = (arguments.previous_binary or arguments.binary).resolve()
        FaultCheck(cluster, first_binary, arguments.max_file_mebibytes * MEBIBYTE).run_steps()
    print("passed")


if __name__ == "__main__":
    main()
