import concurrent.futures
import gzip
import signal

import pytest

import tetherfs
from test_client import read_file, write_file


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
