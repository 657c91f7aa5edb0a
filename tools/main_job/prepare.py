#!/usr/bin/env python3
"""Fills a new directory with all that the hosts need: the programs, and a formatted cluster.

The directory contains the cluster's keys.
"""

import argparse
import json
import re
import shutil
import subprocess
from pathlib import Path

SERVER_PORT = 7700
FAILURE_DOMAIN_COUNT = 5


def copy_program(source: Path, target: Path, library_directory: Path) -> None:
    target.parent.mkdir(parents=True, exist_ok=True)
    subprocess.run(["strip", "--strip-debug", "-o", target, source], check=True)
    libraries = re.findall(r"=> (/\S+)", subprocess.check_output(["ldd", source], text=True))
    for library in map(Path, libraries):
        if not re.match(r"lib(c|m|pthread|dl|rt)\.so", library.name):
            shutil.copy(library, library_directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bundle", type=Path, help="the new directory")
    parser.add_argument("--build-directory", type=Path, default=Path("build/release"))
    parser.add_argument("--servers", nargs="+", required=True, help="host names or addresses")
    parser.add_argument("--cores", type=int, default=4, help="event loops per server")
    parser.add_argument(
        "--binary",
        action="append",
        required=True,
        metavar="NAME=PATH",
        help="a tetherfs program. The first formats the cluster, so name the oldest first",
    )
    options = parser.parse_args()
    if options.bundle.exists():
        parser.error(f"{options.bundle} exists")
    if not all("=" in argument for argument in options.binary):
        parser.error("--binary needs NAME=PATH")
    binaries = dict(argument.split("=", 1) for argument in options.binary)
    libraries = options.bundle / "lib"
    libraries.mkdir(parents=True)
    for name, path in binaries.items():
        copy_program(Path(path), options.bundle / "binaries" / name / "tetherfs", libraries)
    for name in ("tetherfs_commit_floor", "tetherfs_publish_load"):
        copy_program(options.build_directory / name, options.bundle / name, libraries)
    (options.bundle / "servers.json").write_text(json.dumps(options.servers))
    addresses = [
        f"--address={host}:{SERVER_PORT}@rack{index % FAILURE_DOMAIN_COUNT}"
        for index, host in enumerate(options.servers)
    ]
    format_command = [next(iter(binaries.values())), "cluster", "format"]
    subprocess.run(
        [*format_command, options.bundle / "cluster", f"--cores={options.cores}", *addresses],
        check=True,
    )


if __name__ == "__main__":
    main()
