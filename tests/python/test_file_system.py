import errno
import gzip
import io
import os
import pickle

import fsspec
import pandas
import pytest

import tetherfs
from tetherfs.file_system import TetherFileSystem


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
                         lambda path: file_system.glob(f"{path}/*"),
                         lambda path: file_system.get_mapper(path).getitems(["0"], "omit")):
            with pytest.raises(TimeoutError):
                function(directory)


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


def create_files(file_system, directory, names):
    for name in names:
        file_system.makedirs(os.path.dirname(f"{directory}/{name}"), exist_ok=True)
        file_system.pipe_file(f"{directory}/{name}", name.encode())


def read_tree(file_system, directory):
    return {os.path.relpath(path, directory): file_system.cat_file(path).decode()
            for path in file_system.find(directory)}


@pytest.mark.parametrize("pattern", ["*/calls.vcf", "**", "*"])
def test_move_of_a_pattern_keeps_relative_paths(file_system, directory, pattern):
    create_files(file_system, f"{directory}/staging", ["a/calls.vcf", "b/calls.vcf"])
    file_system.mv(f"{directory}/staging/{pattern}", f"{directory}/final/", recursive=True)
    assert read_tree(file_system, directory) == {
        "final/a/calls.vcf": "a/calls.vcf", "final/b/calls.vcf": "b/calls.vcf"}


@pytest.mark.parametrize("targets", ["final/", ["new", "new"], ["b/file", "new"],
                                     ["a/new", "link/new"]])
def test_move_never_replaces_one_of_its_sources(file_system, client, directory, targets):
    names = ["a/file", "b/file"]
    create_files(file_system, directory, names)
    client.symlink("a", f"{directory}/link")
    with pytest.raises(ValueError, match="would replace the source"):
        file_system.mv([f"{directory}/{name}" for name in names],
                       f"{directory}/{targets}" if isinstance(targets, str)
                       else [f"{directory}/{name}" for name in targets])
    assert [file_system.cat_file(f"{directory}/{name}").decode() for name in names] == names


@pytest.mark.parametrize("source, expected_path", [
    ("run.tmp/", "run/file"), ("run.tmp", "run/file"), ("run.tmp/file", "run/file")])
def test_move_to_an_absent_directory(file_system, directory, source, expected_path):
    create_files(file_system, directory, ["run.tmp/file"])
    file_system.mv(f"{directory}/{source}", f"{directory}/run/")
    assert read_tree(file_system, directory) == {expected_path: "run.tmp/file"}


@pytest.mark.parametrize("name, is_list", [("reads[1]", False), ("reads?", False),
                                           ("reads?", True), ("reads*", True)])
@pytest.mark.parametrize("is_move", [False, True])
def test_repeated_removal_removes_no_other_file(file_system, client, directory, name, is_list,
                                                is_move):
    def remove_name():
        operand = [f"{directory}/in/{name}"] if is_list else f"{directory}/in/{name}"
        if is_move:
            file_system.mv(operand, [f"{directory}/out"] if is_list else f"{directory}/out")
        else:
            file_system.rm(operand)

    create_files(file_system, f"{directory}/in", [name, "reads1"])
    remove_name()
    with pytest.raises(FileNotFoundError):
        remove_name()
    assert client.listdir(f"{directory}/in") == ["reads1"]


def test_removal_refuses_a_name_that_is_also_a_pattern(file_system, client, directory):
    create_files(file_system, directory, ["reads*"])
    with pytest.raises(ValueError, match="also an existing name"):
        file_system.rm(f"{directory}/reads*")
    create_files(file_system, directory, ["reads1", "reads2"])
    with pytest.raises(ValueError, match="also an existing name"):
        file_system.rm(f"{directory}/reads*")
    file_system.rm([f"{directory}/reads*"])
    assert sorted(client.listdir(directory)) == ["reads1", "reads2"]
    file_system.rm(f"{directory}/reads*")
    assert client.listdir(directory) == []


@pytest.mark.parametrize("listed_name", ["scratch", "results"])
def test_removal_follows_no_link_that_appears_meanwhile(file_system, client, directory, monkeypatch,
                                                        listed_name):
    create_files(file_system, directory, ["scratch/results/file"])
    read_entries = file_system.client._read_entries

    def list_and_replace_directory(path, *arguments):
        for entry in read_entries(path, *arguments):
            if path.endswith(listed_name):
                monkeypatch.undo()
                client.rename(f"{directory}/scratch/results", f"{directory}/archive")
                client.symlink("../archive", f"{directory}/scratch/results")
            yield entry

    monkeypatch.setattr(file_system.client, "_read_entries", list_and_replace_directory)
    try:
        file_system.rm(f"{directory}/scratch", recursive=True)
    except OSError as error:
        assert (listed_name, error.errno) == ("results", errno.ELOOP)
    assert client.listdir(f"{directory}/archive") == ["file"]


def test_removal_accepts_a_link_above_its_tree(file_system, client, directory):
    create_files(file_system, directory, ["real/tree/nested/file"])
    client.symlink("real", f"{directory}/link")
    file_system.rm(f"{directory}/link/tree", recursive=True)
    assert client.listdir(f"{directory}/real") == []


def test_cached_instance_is_not_used_with_another_umask(cluster, client, directory):
    previous_umask = os.umask(0)
    try:
        for umask in (0o022, 0o077):
            os.umask(umask)
            with fsspec.open(f"tetherfs://{directory}/file", "wb", config=cluster.config):
                pass
            assert client.stat(f"{directory}/file").mode & 0o777 == 0o666 & ~umask
    finally:
        os.umask(previous_umask)
    assert TetherFileSystem(cluster.config) is TetherFileSystem(config=cluster.config)


def test_relative_config_selects_the_key_of_the_working_directory(cluster, file_system, directory,
                                                                  monkeypatch):
    copies = {}
    for name in ("first", "second"):
        file_system.mkdir(f"{directory}/{name}")
        monkeypatch.chdir(cluster.create_project(f"{directory}/{name}"))
        project_file_system = fsspec.filesystem("tetherfs", config="client.toml")
        project_file_system.pipe_file("/summary", name.encode())
        copies[name] = pickle.dumps(project_file_system)
    assert read_tree(file_system, directory) == {
        "first/summary": "first", "second/summary": "second"}
    assert pickle.loads(copies["first"]).cat_file("/summary") == b"first"


def test_inaccessible_entry_is_listed_and_never_skipped(cluster, file_system, directory):
    create_files(file_system, directory, ["runs/a.csv", "runs/trial/b.csv", "runs/x/c.csv"])
    config = cluster.create_project(directory) / "client.toml"
    cluster.create_project(f"{directory}/runs/trial")
    project_file_system = TetherFileSystem(config)
    assert project_file_system.glob("/runs/*.csv") == ["/runs/a.csv"]
    assert project_file_system.glob("/runs/x*/*.csv") == ["/runs/x/c.csv"]
    assert project_file_system.find("/runs", on_error="omit") == ["/runs/a.csv", "/runs/x/c.csv"]
    with pytest.raises(PermissionError):
        project_file_system.glob("/runs/*/*.csv")
    with pytest.raises(PermissionError):
        project_file_system.find("/runs")


@pytest.mark.parametrize("target, error_number", [("../work", errno.ENOTSUP),
                                                  ("/mnt/work/part", errno.EXDEV)])
def test_data_set_listing_omits_no_linked_part(file_system, client, directory, target,
                                               error_number):
    create_files(file_system, directory, ["work/part", "results/part"])
    client.symlink(target, f"{directory}/results/link")
    with pytest.raises(OSError) as failure:
        file_system.find(f"{directory}/results", withdirs=True, detail=True)
    assert failure.value.errno == error_number
    assert file_system.glob(f"{directory}/results/*") == [
        f"{directory}/results/link", f"{directory}/results/part"]


def test_glob_skips_a_directory_that_is_removed_while_it_is_listed(file_system, client, directory,
                                                                   monkeypatch):
    create_files(file_system, directory, ["run/counts"])
    client.mkdir(f"{directory}/tmp")
    call_function = tetherfs.client.call_function

    def call_after_removal(name, *arguments, path):
        if name == "read_directory" and path.endswith("/tmp"):
            client.rmdir(path)
        call_function(name, *arguments, path=path)

    monkeypatch.setattr(tetherfs.client, "call_function", call_after_removal)
    assert file_system.glob(f"{directory}/*/counts") == [f"{directory}/run/counts"]
