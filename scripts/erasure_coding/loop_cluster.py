"""A local cluster whose servers have real file systems on loop devices. Needs root."""

import fcntl
import json
import os
import random
import shutil
import socket
import struct
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

MEBIBYTE = 1 << 20
DOMAIN_COUNT = 5
# EXT4_IOC_SHUTDOWN, and its flag that discards everything unsynced.
SHUTDOWN_REQUEST = 0x8004587D
WITHOUT_LOG_FLUSH = 2


def run_command(*arguments: object, timeout_seconds: int = 900) -> str:
    result = subprocess.run([str(argument) for argument in arguments], capture_output=True,
                            text=True, timeout=timeout_seconds, check=False)
    if result.returncode != 0:
        raise RuntimeError(f"{arguments} exited with status {result.returncode}:\n"
                           f"{result.stdout[-2000:]}{result.stderr[-2000:]}")
    return result.stdout


def wait_until(description: str, condition: Callable[[], object],
               timeout_seconds: int = 600) -> None:
    start_time = time.monotonic()
    while not condition():
        if time.monotonic() > start_time + timeout_seconds:
            raise TimeoutError(f"timeout while waiting until {description}")
        time.sleep(0.25)
    print(f"{description} after {time.monotonic() - start_time:.1f} s", flush=True)


def shut_down_file_system(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        fcntl.ioctl(descriptor, SHUTDOWN_REQUEST, struct.pack("I", WITHOUT_LOG_FLUSH))
    finally:
        os.close(descriptor)


def make_content_command(name: str, byte_count: int) -> str:
    return (f"head -c {byte_count} /dev/zero | "
            f"openssl enc -aes-128-ctr -nosalt -pbkdf2 -iter 1 -bufsize 262144 -k {name}")


class LoopCluster:
    """Use it in a `with` statement, which stops the servers and deletes their files."""

    def __init__(self, binary: Path, disk_mebibytes: int) -> None:
        self.binary = binary.resolve()
        self.disk_mebibytes = disk_mebibytes
        self.directory = Path(tempfile.mkdtemp(prefix="tetherfs-coding-"))
        self.config = self.directory / "cluster" / "admin.toml"
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.mount_points: dict[int, list[Path]] = {}  # The first has the server's directory.
        self.ports: set[int] = set()
        self.server_settings = "cache_mebibytes = 256\nwal_mebibytes = 32\n"

    def __enter__(self) -> "LoopCluster":
        return self

    def __exit__(self, error_type: object, *details: object) -> None:
        for server in list(self.processes):
            self.kill_server(server)
        for paths in self.mount_points.values():
            subprocess.run(["umount", "--lazy", *paths], check=False)
        if error_type is not None:
            subprocess.run(["tail", "-n", "10", *self.directory.glob("*.log")], check=False)
        shutil.rmtree(self.directory)

    def format_cluster(self, binary: Path, server_count: int, *options: object) -> None:
        addresses = [f"--address={self.choose_address()}@rack{index % DOMAIN_COUNT}"
                     for index in range(server_count)]
        run_command(binary, "cluster", "format", self.config.parent, *addresses, *options)
        for server in range(1, server_count + 1):
            self.install_server(server, binary)
        self.wait_until_healthy()

    def choose_address(self) -> str:
        while True:
            port = random.randrange(20000, 32000)
            with socket.socket() as listener:
                try:
                    listener.bind(("127.0.0.1", port))
                except OSError:
                    continue
            if port not in self.ports:
                self.ports.add(port)
                return f"127.0.0.1:{port}"

    def create_file_system(self, server: int, mebibytes: int) -> Path:
        paths = self.mount_points.setdefault(server, [])
        path = self.directory / f"server-{server}-disk-{len(paths)}"
        path.mkdir()
        run_command("/sbin/mkfs.ext4", "-q", "-m", 0, "-i", 4096, f"{path}.image", f"{mebibytes}m")
        run_command("mount", "-o", "loop,discard", f"{path}.image", path)
        paths.append(path)
        return path

    def get_server_config(self, server: int) -> Path:
        return self.mount_points[server][0] / "server" / "server.toml"

    def install_server(self, server: int, binary: Path) -> None:
        shutil.move(self.config.parent / f"server-{server}",
                    self.create_file_system(server, 8192) / "server")
        with self.get_server_config(server).open("a") as config:
            config.write(self.server_settings)
        self.start_server(server, binary)

    def add_server(self, domain: str) -> int:
        server = len(self.mount_points) + 1
        self.run_admin("add-server", "--address", f"{self.choose_address()}@{domain}", "--cores", 1,
                       self.config.parent / f"server-{server}")
        self.install_server(server, self.binary)
        return server

    def add_disks(self, server: int, disk_count: int) -> None:
        paths = [self.create_file_system(server, self.disk_mebibytes) for _ in range(disk_count)]
        run_command(self.binary, "disk", "add", "--config", self.get_server_config(server), *paths)

    def discard_last_disk(self, server: int) -> None:
        run_command("umount", "--lazy", self.mount_points[server].pop())

    def start_server(self, server: int, binary: Path) -> None:
        with (self.directory / f"server-{server}.log").open("ab") as log:
            self.processes[server] = subprocess.Popen(
                [binary, "server", "--config", self.get_server_config(server)],
                stdout=log, stderr=log)

    def kill_server(self, server: int) -> None:
        process = self.processes.pop(server)
        process.kill()
        process.wait()

    def cut_power(self, servers: list[int]) -> None:
        """Restarts `servers` with only what they have synced."""
        for server in servers:
            self.processes[server].kill()
        for server in servers:
            self.kill_server(server)
            for path in self.mount_points[server]:
                shut_down_file_system(path)
        for server in servers:
            for path in self.mount_points[server]:
                run_command("umount", path)
                run_command("mount", "-o", "loop,discard", f"{path}.image", path)
            self.start_server(server, self.binary)

    def run_admin(self, *arguments: object) -> str:
        return run_command(self.binary, *arguments, "--config", self.config)

    def get_status(self) -> Any:
        command = [self.binary, "status", "--json", "--config", self.config]
        return json.loads(subprocess.run(list(map(str, command)), capture_output=True,
                                         check=False).stdout)

    def get_disk_id(self, path: Path) -> str:
        return next(str(disk["id"]) for server in self.get_status()["servers"]
                    for disk in server["disks"] if Path(disk["path"]) == path)

    def sum_counter(self, name: str) -> int:
        return sum(server["counters"].get(name, 0) for server in self.get_status()["servers"])

    def wait_until_healthy(self) -> None:
        wait_until("the cluster is healthy", lambda: self.get_status()["state"] == "healthy")

    def wait_until_converted(self) -> None:
        def is_converted() -> bool:
            status = self.get_status()
            coding = status["coding"]
            return bool(status["state"] == "healthy" and coding["replicated_bytes"] == 0
                        and coding["garbage_bytes"] <= coding["coded_bytes"] / 24
                        and coding["moving_fragment_count"] == 0
                        and coding["unreconciled_disk_count"] == 0)

        wait_until("all data is converted", is_converted)

    def list_files(self, server: int, pattern: str) -> list[Path]:
        root, *disks = self.mount_points[server]
        return [path for disk in [root / "server" / "data", *disks]
                for path in disk.glob(f"chunks/{pattern}/*")]

    def publish_file(self, binary: Path, name: str, byte_count: int) -> None:
        run_command("bash", "-o", "pipefail", "-c",
                    f'{make_content_command(name, byte_count)} | "$@"', "bash",
                    binary, "fs", "put", "--config", self.config, f"/{name}.tmp")
        run_command(binary, "fs", "mv", "--config", self.config, f"/{name}.tmp", f"/{name}")

    def verify_file(self, binary: Path, name: str, byte_count: int) -> None:
        run_command("bash", "-o", "pipefail", "-c",
                    f'"$@" | cmp - <({make_content_command(name, byte_count)})', "bash",
                    binary, "fs", "cat", "--config", self.config, f"/{name}")
