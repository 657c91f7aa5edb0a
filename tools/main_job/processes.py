"""Starts and stops one host's part of a variant: a server, a floor server, or mounts."""

import json
import os
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from plan import Variant

FIRST_FLOOR_PORT = 7800
METRICS_PORT = 9701
START_TIMEOUT_SECONDS = 120


class Processes:
    def __init__(self, bundle: Path, work_directory: Path, log_path: Path, host_index: int) -> None:
        self.bundle = bundle
        self.work_directory = work_directory
        self.log = log_path.open("a")
        self.host_index = host_index
        self.server_hosts: list[str] = json.loads((bundle / "servers.json").read_text())
        self.environment = {**os.environ, "LD_LIBRARY_PATH": str(bundle / "lib")}
        self.binary = Path()
        self.server: subprocess.Popen[bytes] | None = None
        self.daemons: dict[Path, subprocess.Popen[bytes]] = {}

    def get_floor_address(self, index: int) -> str:
        index %= len(self.server_hosts)
        return f"{self.server_hosts[index]}:{FIRST_FLOOR_PORT + index}"

    def get_metrics_address(self) -> str:
        return f"{self.server_hosts[self.host_index]}:{METRICS_PORT}"

    def select_variant(self, variant: Variant) -> None:
        self.binary = self.bundle / "binaries" / variant.binary / "tetherfs"

    def start_process(self, *arguments: str | Path) -> "subprocess.Popen[bytes]":
        return subprocess.Popen(arguments, env=self.environment, stdout=self.log, stderr=self.log)

    def run_admin_command(self, *arguments: str) -> subprocess.CompletedProcess[bytes]:
        return subprocess.run(
            [self.binary, *arguments, "--config", self.bundle / "cluster/admin.toml"],
            env=self.environment,
            stdout=subprocess.PIPE,
            stderr=self.log,
            timeout=START_TIMEOUT_SECONDS,
        )

    def start_floor_server(self) -> None:
        self.server = self.start_process(
            self.bundle / "tetherfs_commit_floor",
            self.work_directory / "floor.log",
            str(FIRST_FLOOR_PORT + self.host_index),
            *(self.get_floor_address(self.host_index + offset) for offset in (1, 2)),
        )

    def start_empty_server(self, variant: Variant) -> None:
        directory = self.work_directory / "server"
        shutil.copytree(self.bundle / f"cluster/server-{self.host_index + 1}", directory)
        config = directory / "server.toml"
        settings = f'metrics_address = "{self.get_metrics_address()}"\n{variant.server_settings}\n'
        config.write_text(settings + config.read_text())
        self.start_server()

    def start_server(self) -> None:
        config = self.work_directory / "server/server.toml"
        self.server = self.start_process(self.binary, "server", "--config", config)

    def start_mounts(self, variant: Variant, mounts: list[Path]) -> None:
        config = self.bundle / "cluster/client.toml"
        for mount in mounts:
            mount.mkdir(exist_ok=True)
            options = ["--foreground", *variant.mount_options]
            self.daemons[mount] = self.start_process(
                self.binary, "mount", *options, "--config", config, mount
            )
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        for mount, daemon in self.daemons.items():
            while not mount.is_mount():
                if daemon.poll() is not None or time.monotonic() > deadline:
                    raise SystemExit(f"cannot mount {mount}; see {self.log.name}")
                time.sleep(0.1)

    def stop_processes(self) -> None:
        for mount, daemon in self.daemons.items():
            # The daemon and its reaper, which is its child, would otherwise replace each other.
            daemon.send_signal(signal.SIGSTOP)
            with suppress(FileNotFoundError, ProcessLookupError):
                for children in Path(f"/proc/{daemon.pid}/task").glob("*/children"):
                    for pid in children.read_text().split():
                        os.kill(int(pid), signal.SIGKILL)
            daemon.kill()
        for mount in self.daemons:
            subprocess.run(["umount", "--lazy", "--no-canonicalize", mount], stderr=self.log)
        self.daemons.clear()
        if self.server:
            self.server.kill()
            self.server.wait()
            self.server = None
        shutil.rmtree(self.work_directory / "server", ignore_errors=True)
        (self.work_directory / "floor.log").unlink(missing_ok=True)
