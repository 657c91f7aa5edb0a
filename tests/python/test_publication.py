import concurrent.futures
import contextlib
import gzip
import json
import os
import signal
import subprocess
import sys
import textwrap
import time

import pytest

import tetherfs
from conftest import Cluster
from test_client import read_file, write_file
from test_fsspec_output import wait_for_quota


def test_file_appears_at_the_commit(client, other_client, directory):
    path = f"{directory}/output"
    write_file(client, path, b"old")
    publication = client.publish(path)
    with publication as file:
        with gzip.open(file, "wt") as text:
            text.write("new")
        file.close()
        assert read_file(other_client, path) == b"old"
    assert gzip.decompress(read_file(other_client, path)) == b"new"
    assert other_client.get_handle(path) == publication.handle
    assert other_client.listdir(directory) == ["output"]


def test_exception_keeps_the_old_file(client, directory):
    write_file(client, f"{directory}/output", b"old")
    with pytest.raises(RuntimeError), client.publish(f"{directory}/output", "w") as file:
        file.write("partial")
        raise RuntimeError
    assert client.listdir(directory) == ["output"]
    assert read_file(client, f"{directory}/output") == b"old"


def test_one_exclusive_publication_succeeds(client, other_client, directory):
    first = client.publish(f"{directory}/output", "xb")
    second = other_client.publish(f"{directory}/output", "xb")
    second.commit()
    with pytest.raises(FileExistsError):
        first.commit()
    assert client.listdir(directory) == ["output"]
    assert client.get_handle(f"{directory}/output") == second.handle


def test_ignored_write_error_fails_the_commit(client, directory):
    publication = client.publish(f"{directory}/output")
    publication.file.seek(2**60)
    with pytest.raises(OSError, match="too large"):
        publication.file.write(bytes(2**20))
    with pytest.raises(OSError, match="not published"):
        publication.commit()
    assert client.listdir(directory) == []


def test_publication_follows_its_moved_directory(client, other_client, directory):
    with client.publish(f"{directory}/output") as file:
        file.write(b"data")
        other_client.rename(directory, f"{directory}-moved")
    assert read_file(other_client, f"{directory}-moved/output") == b"data"


def test_publication_follows_its_directory_into_a_quota(cluster, client, directory):
    with client.publish(f"{directory}/output") as file:
        file.write(b"data")
        project_name = cluster.create_project(directory).name
        cluster.run_admin_command("quota", "set", "--project", project_name, "--bytes", "1000")
        wait_for_quota(client, directory)
    assert read_file(client, f"{directory}/output") == b"data"


class DeletedPublicationError(Exception):
    """The servers have deleted the file of a publication whose process is alive."""


def wait_for_report(cluster, command, key, is_expected):
    """Returns once `is_expected` holds for `key` in the JSON output of the admin `command`."""
    deadline = time.monotonic() + 90
    while True:
        with contextlib.suppress(subprocess.CalledProcessError):
            if is_expected(json.loads(cluster.run_admin_command(command, "--json"))[key]):
                return
        assert time.monotonic() < deadline, f"timeout in the wait for {key} of {command}"
        time.sleep(0.1)


@pytest.fixture
def short_grace_cluster(tmp_path):
    """One server with unnamed files, whose orphan grace period is 2 s."""
    cluster = Cluster(tmp_path / "cluster")
    try:
        cluster.run_command("cluster", "start", cluster.directory, "--servers=1", "--cores=1",
                            "--partitions=1", "--orphan-grace-seconds=2")
        yield cluster
    finally:
        cluster.run_command("cluster", "stop", cluster.directory)


@pytest.mark.xfail(strict=True, raises=DeletedPublicationError, reason="its file is an orphan")
def test_known_issue_suspended_process_commits_its_publication(short_grace_cluster):
    cluster = short_grace_cluster
    program = textwrap.dedent("""
        import os, signal, sys, tetherfs
        publication = tetherfs.Client(sys.argv[1]).publish("/output")
        os.kill(os.getpid(), signal.SIGSTOP)
        publication.commit()
    """)
    with subprocess.Popen([sys.executable, "-c", program, cluster.config], text=True,
                          stderr=subprocess.PIPE) as process:
        try:
            state = os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            assert state.si_code == os.CLD_STOPPED
            wait_for_report(cluster, "fsck", "object_count", lambda count: count == 1)  # The root.
        finally:
            process.send_signal(signal.SIGCONT)
        error_output = process.communicate(timeout=100)[1]
    if "silent for the orphan grace period" in error_output:
        raise DeletedPublicationError
    assert process.returncode == 0, error_output


def test_first_call_of_a_client_publishes_an_unnamed_file(client, other_client):
    names = set(other_client.listdir("/"))
    publication = client.publish("/output")
    assert set(other_client.listdir("/")) == names
    publication.discard()


def test_reader_sees_whole_versions_through_a_server_kill(cluster, other_client, directory):
    path, size, last_version = f"{directory}/output", 100_000, 60

    def publish_versions():
        client = tetherfs.Client(cluster.config, timeout=None)
        for version in range(1, last_version + 1):
            with client.publish(path) as file:
                file.write(bytes([version]) * size)
                if version == last_version // 2:
                    cluster.send_signal(1, signal.SIGKILL)

    write_file(other_client, path, bytes(size))
    versions = []
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        writer = executor.submit(publish_versions)
        is_finished = False
        while not is_finished:
            is_finished = writer.done()
            data = read_file(other_client, path)
            assert data == data[:1] * size
            assert "output" in dict(other_client.scandir(directory))
            versions.append(data[0])
        writer.result()
    cluster.start()
    assert versions == sorted(versions) and versions[-1] == last_version
