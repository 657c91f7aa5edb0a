import contextlib
import os
import shutil
import subprocess
import uuid

import fsspec
import pytest

import tetherfs
from tetherfs import unfinished_outputs
from tetherfs.file_system import TetherFileSystem

# An installed package does this through its entry point.
fsspec.register_implementation("tetherfs", TetherFileSystem, clobber=True)


class Cluster:
    def __init__(self, directory):
        self.directory = directory
        self.config = str(directory / "client.toml")

    def run_command(self, *arguments):
        return subprocess.run([os.environ["TETHERFS_BINARY"], *arguments], check=True,
                              stdout=subprocess.PIPE, timeout=120).stdout

    def run_admin_command(self, *arguments):
        return self.run_command(*arguments, "--config", self.directory / "admin.toml")

    def create_project(self, path):
        """Returns a directory with a "client.toml" whose key is limited to the new project."""
        name = f"p{uuid.uuid4().hex[:12]}"
        self.run_admin_command("project", "create", path, name, "--wait")
        directory = self.directory.parent / name
        directory.mkdir()
        self.run_admin_command("key", "issue", "--project", name, directory / "client.key")
        shutil.copy(self.config, directory)
        return directory

    def start(self):
        self.run_command("cluster", "start", self.directory, "--servers", "3", "--cores", "1")

    def send_signal(self, server, signal_number):
        os.kill(int((self.directory / f"server-{server}" / "pid").read_text()), signal_number)

    @contextlib.contextmanager
    def stop_servers(self):
        self.run_command("cluster", "stop", self.directory)
        try:
            yield
        finally:
            self.start()


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("tetherfs") / "cluster")
    try:
        cluster.start()
        yield cluster
    finally:
        cluster.run_command("cluster", "stop", cluster.directory)


@pytest.fixture(autouse=True)
def forget_dropped_outputs():
    """Some tests drop outputs, which would change pytest's own exit status."""
    yield
    for registration in list(unfinished_outputs._registrations):
        registration.remove()


@pytest.fixture
def client(cluster):
    with tetherfs.Client(cluster.config) as client:
        yield client


@pytest.fixture
def other_client(cluster):
    with tetherfs.Client(cluster.config) as client:
        yield client


@pytest.fixture
def file_system(cluster):
    return TetherFileSystem(cluster.config)


@pytest.fixture
def directory(client):
    path = f"/{uuid.uuid4().hex}"
    client.mkdir(path)
    return path
