import gzip
import io
import pickle

import pandas
import pytest

from tetherfs.file_system import TetherFileSystem


@pytest.fixture
def file_system(cluster):
    return TetherFileSystem(cluster.config)


@pytest.mark.parametrize("name", ["table.csv", "table.csv.gz", "table.csv.zip"])
def test_pandas_writes_and_reads_a_url(cluster, client, directory, name):
    table = pandas.DataFrame({"position": range(50_000), "sample": "ä,b"})
    url, options = f"tetherfs://{directory}/{name}", {"config": cluster.config}
    table.to_csv(url, index=False, storage_options=options)
    pandas.testing.assert_frame_equal(pandas.read_csv(url, storage_options=options), table)
    assert client.listdir(directory) == [name]


def test_output_appears_when_it_is_closed(file_system, directory):
    with file_system.open(f"{directory}/file", "wb") as file:
        file.write(b"0123456789")
        assert not file_system.exists(f"{directory}/file")
    with pytest.raises(RuntimeError), file_system.open(f"{directory}/file", "wb") as file:
        file.write(b"partial")
        raise RuntimeError
    copied_file_system = pickle.loads(pickle.dumps(file_system))
    assert copied_file_system.cat_file(f"{directory}/file", -4, -1) == b"678"


def test_transaction_commits_or_discards(file_system, directory):
    with pytest.raises(RuntimeError), file_system.transaction:
        file_system.pipe_file(f"{directory}/discarded", b"data")
        raise RuntimeError
    with file_system.transaction:
        with file_system.open(f"{directory}/kept", "w") as file:
            file.write("data")
        assert not file_system.exists(f"{directory}/kept")
    assert file_system.cat(directory, recursive=True, on_error="omit") == {
        f"{directory}/kept": b"data"}


def test_move_keeps_handles(file_system, directory):
    file_system.pipe({f"{directory}/{name}": b"" for name in ("a.tmp", "b.tmp", "[a].tmp")})
    handle = file_system.info(f"{directory}/a.tmp")["handle"]
    file_system.mv(f"{directory}/[a].tmp", f"{directory}/literal")
    file_system.mv(f"{directory}/*.tmp", f"{directory}/staged")
    file_system.mv(f"{directory}/staged", f"{directory}/done")
    assert file_system.find(directory) == [
        f"{directory}/{name}" for name in ("done/a.tmp", "done/b.tmp", "literal")]
    assert file_system.client.resolve_handle(handle) == f"{directory}/done/a.tmp"


def test_removal_follows_no_symbolic_link(file_system, client, directory):
    file_system.makedirs(f"{directory}/work/nested")
    file_system.makedirs(f"{directory}/inputs")
    file_system.pipe_file(f"{directory}/inputs/reads", b"data")
    client.symlink("../inputs", f"{directory}/work/staged")
    client.symlink("../inputs/reads", f"{directory}/work/reads")
    client.symlink("/absolute", f"{directory}/work/absolute")
    client.symlink("inputs", f"{directory}/link")
    assert [entry["type"] for entry in file_system.ls(f"{directory}/work")] == [
        "other", "directory", "file", "other"]
    file_system.rm([f"{directory}/work", f"{directory}/link"], recursive=True)
    assert client.listdir(directory) == ["inputs"]
    assert file_system.cat_file(f"{directory}/inputs/reads") == b"data"


def test_outage_is_an_error_and_not_an_absence(cluster, directory):
    file_system = TetherFileSystem(cluster.config, timeout=0.2)
    with cluster.stop_servers():
        for function in (file_system.exists, file_system.isdir, file_system.isfile,
                         file_system.find, lambda path: list(file_system.walk(path)),
                         lambda path: file_system.glob(f"{path}/*")):
            with pytest.raises(TimeoutError):
                function(directory)


@pytest.mark.parametrize("mode, data", [("wb", b"partial"), ("w", "partial")])
def test_unclosed_output_is_not_published(file_system, client, directory, mode, data):
    with pytest.warns(RuntimeWarning, match="not published"):
        file_system.open(f"{directory}/file", mode).write(data)
    assert client.listdir(directory) == []


@pytest.mark.parametrize("suffix", [".", "child/..", ".."])
def test_removal_refuses_a_path_without_a_last_name(file_system, directory, suffix):
    file_system.mkdir(f"{directory}/child")
    with pytest.raises(ValueError, match="does not end in a name"):
        file_system.rm(f"{directory}/{suffix}", recursive=True)
    assert file_system.exists(f"{directory}/child")


def test_temporary_wrapper_loses_no_output(file_system, directory):
    with file_system.open(f"{directory}/file", "wb") as file:
        io.TextIOWrapper(file).write("data")
    assert file_system.cat_file(f"{directory}/file") == b"data"


@pytest.mark.parametrize("mode, data", [("wb", b"data"), ("wt", "data")])
def test_compressed_output_is_published(file_system, directory, mode, data):
    with file_system.open(f"{directory}/file.gz", mode, compression="infer") as file:
        file.write(data)
    assert gzip.decompress(file_system.cat_file(f"{directory}/file.gz")) == b"data"
