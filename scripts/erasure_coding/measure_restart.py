#!/usr/bin/env python3
"""Measures the restart time and the memory of a server with many stripes, whose fragment files are
empty. Needs root, and 5 GB in TMPDIR per million stripes."""

import argparse
import re
from pathlib import Path

from loop_cluster import LoopCluster, run_command, wait_until


def measure_restart(cluster: LoopCluster, data_directory: Path) -> None:
    cluster.kill_server(1)
    cluster.start_server(1, cluster.binary)
    cluster.wait_until_healthy()
    wait_until("the comparison of the files runs",
               lambda: cluster.get_status()["coding"]["unreconciled_disk_count"] > 0)
    cluster.wait_until_converted()
    status = Path(f"/proc/{cluster.processes[1].pid}/status").read_text()
    print("peak resident KiB:", *re.findall(r"VmHWM:\s*(\d+)", status))
    print("store MiB:", run_command("du", "-sm", data_directory / "store").split()[0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("generator", type=Path, help="the path of tetherfs_stripe_generator")
    parser.add_argument("--stripes", type=int, default=100_000, help="at most 2,000,000")
    arguments = parser.parse_args()
    with LoopCluster(arguments.binary, disk_mebibytes=0) as cluster:
        # A scrub would find that the files are empty.
        cluster.server_settings += "scrub_period_seconds = 300000000\n"
        cluster.format_cluster(cluster.binary, 4, "--cores", 2, "--partitions", 32)
        cluster.run_admin("configure", "--erasure-code", "2+2")
        cluster.run_admin("scrub")  # It flushes every replica.
        for process in cluster.processes.values():
            process.terminate()
        for process in cluster.processes.values():
            process.wait()
        directories = [cluster.get_server_config(server).parent / "data"
                       for server in cluster.processes]
        run_command(arguments.generator, arguments.stripes, *directories)
        for server in cluster.processes:
            cluster.start_server(server, cluster.binary)
        cluster.wait_until_healthy()
        cluster.wait_until_converted()
        print(cluster.get_status()["coding"]["stripe_count"], "stripes")
        for _ in range(3):
            measure_restart(cluster, directories[0])


if __name__ == "__main__":
    main()
