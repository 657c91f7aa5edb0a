"""An fsspec output is published whole, or its writer learns that it is not."""

import concurrent.futures
import contextlib
import ctypes
import errno
import functools
import gc
import gzip
import io
import pickle
import signal
import subprocess
import sys
import textwrap
import time
import types
import warnings

import fsspec
import numpy
import pandas
import pytest

import tetherfs
from test_client import read_file, write_file
from tetherfs.file_system import TetherFileSystem

MODES = pytest.mark.parametrize("mode, data", [("wb", b"data"), ("w", "data")])


@pytest.fixture
def old_file(client, directory):
    write_file(client, f"{directory}/file", b"old")
    return f"{directory}/file"


def read_directory(client, directory):
    """Shortens the random name of a file that was kept unpublished."""
    return {name.rpartition(".")[2]: read_file(client, f"{directory}/{name}")
            for name in client.listdir(directory)}


@MODES
@pytest.mark.parametrize("compression", [None, "gzip"])
def test_exception_discards_all_open_files(cluster, client, directory, old_file, mode, data,
                                           compression):
    urls = [f"tetherfs://{old_file}", f"tetherfs://{directory}/new"]
    with pytest.raises(KeyError), fsspec.open_files(urls, mode, compression=compression,
                                                    config=cluster.config) as files:
        for file in files:
            file.write(data)
        raise KeyError
    assert read_directory(client, directory) == {"file": b"old"}


def test_exception_in_pandas_keeps_the_old_file(cluster, client, directory, old_file):
    class Unprintable:
        def __str__(self):
            raise KeyError

    with pytest.raises(KeyError):
        pandas.DataFrame({"count": [1, Unprintable()]}).to_csv(
            f"tetherfs://{old_file}", storage_options={"config": cluster.config})
    assert read_directory(client, directory) == {"file": b"old"}


def test_close_in_an_except_clause_raises(file_system, client, directory, old_file):
    file = file_system.open(old_file, "w")
    with pytest.raises(KeyError):
        try:
            raise KeyError
        except KeyError:
            file.close()
    assert read_directory(client, directory) == {"file": b"old"}


def test_file_that_is_opened_in_an_except_clause_is_published(cluster, client, old_file):
    try:
        raise KeyError
    except KeyError:
        with fsspec.open(f"tetherfs://{old_file}", "w", config=cluster.config) as file:
            file.write("error report")
    assert read_file(client, old_file) == b"error report"


@MODES
@pytest.mark.xfail(strict=True, raises=EOFError, reason="close takes it for a failure, and raises")
def test_exception_that_a_generator_handles_inside_the_block_is_no_failure(
        cluster, client, old_file, mode, data):
    @contextlib.contextmanager
    def open_output():
        with fsspec.open(f"tetherfs://{old_file}", mode, config=cluster.config) as file:
            with contextlib.suppress(EOFError):
                yield file

    with open_output() as file:
        file.write(data)
        raise EOFError
    assert read_file(client, old_file) == b"data"


@pytest.mark.xfail(strict=True, raises=EOFError, reason="close takes it for a failure, and raises")
def test_exception_that_an_exit_stack_suppresses_is_no_failure(cluster, client, old_file):
    with contextlib.ExitStack() as stack:
        file = stack.enter_context(fsspec.open(f"tetherfs://{old_file}", "wb",
                                               config=cluster.config))
        stack.enter_context(contextlib.suppress(EOFError))
        file.write(b"data")
        raise EOFError
    assert read_file(client, old_file) == b"data"


@pytest.mark.parametrize("uses_exit_stack", [False, True])
def test_discard_after_a_suppressed_exception_is_reported(file_system, client, old_file,
                                                          uses_exit_stack):
    """A plain `close` cannot tell whether the exception is still propagating."""
    @contextlib.contextmanager
    def close_after_suppression():
        with contextlib.suppress(EOFError):
            yield
        file.close()

    file = file_system.open(old_file, "wb")
    with pytest.raises(EOFError), contextlib.ExitStack() as stack:
        if uses_exit_stack:
            stack.callback(file.close)
            stack.enter_context(contextlib.suppress(EOFError))
        else:
            stack.enter_context(close_after_suppression())
        raise EOFError
    assert read_file(client, old_file) == b"old"


@pytest.mark.parametrize("uses_exit_stack", [False, True])
def test_exit_without_arguments_during_an_exception_discards(cluster, client, directory, old_file,
                                                             uses_exit_stack):
    context = fsspec.open(f"tetherfs://{old_file}", "wb", config=cluster.config)
    stack = contextlib.ExitStack()
    stack.enter_context(context).write(b"partial")
    with pytest.raises(KeyError):
        try:
            raise KeyError
        finally:
            (stack if uses_exit_stack else context).__exit__(None, None, None)
    assert read_directory(client, directory) == {"file": b"old"}


@MODES
def test_exit_stack_that_is_closed_during_an_exception_discards(file_system, client, directory,
                                                                old_file, mode, data):
    stack = contextlib.ExitStack()
    stack.enter_context(file_system.open(old_file, mode)).write(data)
    with pytest.raises(KeyError):
        try:
            raise KeyError
        finally:
            stack.close()
    assert read_directory(client, directory) == {"file": b"old"}


@pytest.mark.parametrize("uses_transaction", [False, True])
def test_exit_stack_that_is_closed_during_an_exception_commits_nothing(
        file_system, client, directory, old_file, uses_transaction):
    stack = contextlib.ExitStack()
    if uses_transaction:
        stack.enter_context(file_system.transaction)
        with file_system.open(old_file, "wb") as file:
            file.write(b"first of two")
    else:
        stack.enter_context(client.publish(old_file)).write(b"partial")
    with pytest.raises(KeyError):
        try:
            raise KeyError
        except KeyError:
            stack.close()
    assert read_directory(client, directory) == {"file": b"old"}


@pytest.mark.parametrize("uses_transaction", [False, True])
def test_exit_stack_that_is_closed_during_a_successful_exit_reports_the_discard(
        file_system, client, old_file, uses_transaction):
    stack = contextlib.ExitStack()
    stack.enter_context(file_system.transaction if uses_transaction else client.publish(old_file))
    with pytest.raises((OSError, SystemExit)) as raised:
        try:
            raise SystemExit(0)
        finally:
            stack.close()
    assert isinstance(raised.value, OSError) and raised.value.errno == errno.ECANCELED


def test_exit_stack_that_is_closed_during_an_exception_discards_through_a_generator(
        file_system, client, directory, old_file):
    @contextlib.contextmanager
    def open_output():
        with file_system.open(old_file, "wb") as file:
            yield file

    stack = contextlib.ExitStack()
    stack.enter_context(open_output()).write(b"partial")
    with pytest.raises(KeyError):
        try:
            raise KeyError
        finally:
            stack.close()
    assert read_directory(client, directory) == {"file": b"old"}


@MODES
def test_exit_stack_that_is_closed_without_an_exception_publishes(file_system, client, old_file,
                                                                  mode, data):
    stack = contextlib.ExitStack()
    stack.enter_context(file_system.open(old_file, mode)).write(data)
    stack.close()
    assert read_file(client, old_file) == b"data"


def raise_key_error():
    raise KeyError


@pytest.mark.parametrize("wrapper", [None, contextlib.closing, io.TextIOWrapper])
def test_exception_from_an_inner_exit_of_an_exit_stack_discards(cluster, client, directory,
                                                                old_file, wrapper):
    context = fsspec.open(f"tetherfs://{old_file}", "wb", config=cluster.config)
    with pytest.raises(KeyError), contextlib.ExitStack() as stack:
        stack.enter_context(context if wrapper is None else wrapper(context.open()))
        stack.callback(raise_key_error)
    assert read_directory(client, directory) == {"file": b"old"}


def test_file_that_is_opened_in_a_failed_exit_stack_is_published(file_system, client, old_file):
    def write_report():
        file = file_system.open(old_file, "wb")
        file.write(b"error report")
        file.close()

    with pytest.raises(KeyError), contextlib.ExitStack() as stack:
        stack.callback(write_report)
        stack.callback(raise_key_error)
        raise EOFError
    assert read_file(client, old_file) == b"error report"


@pytest.mark.parametrize("mode", ["wb", "xb", "ab", "wb+"])
def test_writable_stream_has_no_name_that_pandas_opens_locally(file_system, client, directory,
                                                               mode):
    """DataFrame.to_parquet replaces a BufferedWriter by its name if that is str or bytes."""
    open_functions = [client.open, file_system.open,
                      functools.partial(file_system.open, compression="gzip")]
    if mode != "ab":
        open_functions.append(client.publish)
    for index, open_function in enumerate(open_functions):
        with open_function(f"{directory}/{index}", mode) as file:
            assert not isinstance(file.name, (str, bytes))
            assert str(file.name) == f"{directory}/{index}"


@pytest.mark.parametrize("mode", ["wb+", pytest.param("wb", id="known_issue", marks=(
    pytest.mark.xfail(numpy.lib.NumpyVersion(numpy.__version__) < "1.25.0", strict=True,
                      raises=io.UnsupportedOperation, reason="it needs a descriptor")))])
def test_numpy_saves_an_array(file_system, client, old_file, mode):
    with file_system.open(old_file, mode) as file:
        numpy.save(file, numpy.arange(3))
    assert list(numpy.load(io.BytesIO(read_file(client, old_file)))) == [0, 1, 2]


@pytest.mark.parametrize("error", [SystemExit(0), GeneratorExit(), StopIteration()])
def test_unreported_exception_keeps_the_content_and_raises(cluster, client, directory, error):
    with pytest.raises(OSError, match=r"content is in .*\.unpublished"):
        with fsspec.open(f"tetherfs://{directory}/file", "w", config=cluster.config) as file:
            file.write("data")
            raise error
    assert read_directory(client, directory) == {"unpublished": b"data"}


def test_successful_exit_keeps_the_content(file_system, client, directory):
    with pytest.warns(RuntimeWarning, match="not published"), pytest.raises(SystemExit):
        with file_system.open(f"{directory}/file", "w") as file:
            file.write("data")
            sys.exit(0)
    assert read_directory(client, directory) == {"unpublished": b"data"}


@MODES
def test_unclosed_output_is_not_published(file_system, client, directory, mode, data):
    with pytest.warns(RuntimeWarning, match="not published"):
        file_system.open(f"{directory}/file", mode).write(data)
    assert client.listdir(directory) == []


@MODES
def test_released_output_replaces_no_file(cluster, client, directory, old_file, mode, data):
    with pytest.warns(RuntimeWarning, match="not published"):
        warnings.simplefilter("ignore")
        fsspec.open(f"tetherfs://{old_file}", mode, config=cluster.config).open().write(data)
    assert read_directory(client, directory) == {"file": b"old"}


def test_failed_pickle_dump_is_not_published(file_system, client, directory):
    with pytest.warns(RuntimeWarning, match="not published"), pytest.raises(TypeError):
        pickle.dump([bytes(1_000_000), sys], file_system.open(f"{directory}/file", "wb"))
    assert client.listdir(directory) == []


@MODES
def test_output_of_a_failed_function_is_not_published(file_system, client, directory, mode, data):
    def write_and_fail():
        file = file_system.open(f"{directory}/file", mode)
        file.write(data)
        raise KeyError

    with pytest.warns(RuntimeWarning, match="not published"):
        with contextlib.suppress(KeyError):
            write_and_fail()
    assert client.listdir(directory) == []


@pytest.fixture(scope="module")
def call_from_duckdb(tmp_path_factory):
    """Debian has no DuckDB. This calls a function from a shared library with its name."""
    path = tmp_path_factory.mktemp("duckdb") / "_duckdb.test.so"
    source = """void *PyObject_CallObject(void *, void *);
                void *call(void *function, void *arguments) {
                  return PyObject_CallObject(function, arguments);
                }"""
    subprocess.run(["clang-19", "-shared", "-fPIC", "-O0", "-xc", "-", "-o", path], input=source,
                   text=True, check=True)
    call = ctypes.PYFUNCTYPE(*[ctypes.py_object] * 3)(("call", ctypes.PyDLL(str(path))))
    return lambda function, *arguments: call(function, arguments)


@pytest.mark.parametrize("name, data", [("file", gzip.compress(b"data", mtime=0)),
                                        ("new", b"\x28\xb5\x2f\xfd"), ("schema.sql", b"CREATE")])
def test_output_that_duckdb_never_closes_is_refused(file_system, client, directory, old_file,
                                                    call_from_duckdb, name, data):
    with pytest.raises(OSError, match="DuckDB does not close .* mount"):
        call_from_duckdb(file_system.open, f"tetherfs://{directory}/{name}", "wb").write(data)
    assert read_directory(client, directory) == {"file": b"old"}
    file_system.pipe_file(f"tetherfs://{directory}/{name}", data)
    assert file_system.cat_file(f"{directory}/{name}") == data


def test_duckdb_closes_in_a_thread_that_handles_an_exception(file_system, client, old_file,
                                                             call_from_duckdb):
    file = call_from_duckdb(file_system.open, f"tetherfs://{old_file}", "wb")
    file.write(b"data")
    try:
        raise KeyError
    except KeyError:
        file.close()
    assert read_file(client, old_file) == b"data"


def test_duckdb_reads_the_size_of_the_published_file(file_system, old_file, call_from_duckdb):
    with call_from_duckdb(file_system.open, f"tetherfs://{old_file}", "wb") as file:
        file.write(b"0123456789")
        with call_from_duckdb(file_system.open, f"tetherfs://{old_file}", "rb"):
            assert call_from_duckdb(file_system.size, f"tetherfs://{old_file}") == 3


def test_duckdb_reads_the_size_of_its_replaced_input(file_system, old_file, call_from_duckdb):
    url = f"tetherfs://{old_file}"
    old_input = call_from_duckdb(file_system.open, url, "rb")
    file_system.pipe_file(url, b"x")
    assert call_from_duckdb(file_system.size, url) == 3
    with call_from_duckdb(file_system.open, url, "rb"):
        with pytest.raises(OSError, match="ambiguous"):
            call_from_duckdb(file_system.size, url)
        old_input.close()
        assert call_from_duckdb(file_system.size, url) == 1


def test_duckdb_never_gets_one_second_for_two_files(file_system, client, old_file,
                                                    call_from_duckdb):
    url = f"tetherfs://{old_file}"

    def replace_file(modification_seconds):
        file_system.pipe_file(url, b"new")
        client.set_modification_time(old_file, int(modification_seconds * 10**9))

    def get_seconds():
        return call_from_duckdb(file_system.modified, url).timestamp()

    def open_input():
        return call_from_duckdb(file_system.open, url, "rb")

    replace_file(1000)
    with open_input():
        assert get_seconds() == 1000
        replace_file(2000)
        assert get_seconds() == 1000
        with open_input():
            assert get_seconds() > time.time()  # DuckDB then uses no cached bytes.
    for _ in range(2):
        with open_input():
            assert get_seconds() == 2000
    replace_file(2000.5)
    with open_input():
        assert get_seconds() > time.time()
        assert file_system.modified(url).timestamp() == 2000.5


class AmbiguousSizeError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=AmbiguousSizeError,
                   reason="DuckDB names an input only by its path")
def test_known_issue_idle_duckdb_input_leaves_a_new_query_its_size(file_system, old_file,
                                                                   call_from_duckdb):
    url = f"tetherfs://{old_file}"
    with call_from_duckdb(file_system.open, url, "rb"):
        file_system.pipe_file(url, b"x")
        with call_from_duckdb(file_system.open, url, "rb"):
            try:
                assert call_from_duckdb(file_system.size, url) == 1
            except OSError as error:
                if "ambiguous" in str(error):
                    raise AmbiguousSizeError from error
                raise


@pytest.mark.parametrize("name", ["file", "new"])
def test_duckdb_reads_the_size_of_its_open_output(file_system, directory, old_file, name,
                                                  call_from_duckdb):
    url = f"tetherfs://{directory}/{name}"
    with call_from_duckdb(file_system.open, url, "wb") as file:
        file.write(b"0123456789")
        assert call_from_duckdb(file_system.size, url) == 10
        assert file_system.size(f"tetherfs://{old_file}") == 3


def test_removal_of_the_target_ends_the_loss_of_its_duckdb_replacement(
        file_system, directory, old_file, call_from_duckdb):
    call_from_duckdb(file_system.open, f"tetherfs://{directory}/tmp_file", "wb")
    with pytest.raises(OSError, match="not closed successfully"):
        file_system.mv(directory, f"{directory}-moved")
    file_system.rm(old_file)
    file_system.mv(directory, f"{directory}-moved")


def test_duckdb_lists_base_names(file_system, directory, old_file, call_from_duckdb):
    url = f"tetherfs://{directory}"
    assert [entry["name"] for entry in call_from_duckdb(file_system.ls, url)] == ["file"]
    assert call_from_duckdb(file_system.glob, f"{url}/*") == [old_file]
    assert [entry["name"] for entry in file_system.ls(url)] == [old_file]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is taken for DuckDB's own call")
def test_function_that_duckdb_calls_lists_paths(file_system, directory, old_file, call_from_duckdb):
    entries = call_from_duckdb(lambda: file_system.ls(f"tetherfs://{directory}"))
    assert [entry["name"] for entry in entries] == [old_file]


def test_cleanup_of_duckdb_keeps_the_old_file(file_system, client, directory, old_file,
                                              call_from_duckdb):
    file = call_from_duckdb(file_system.open, f"tetherfs://{old_file}", "wb")
    file.write(b"partial")
    call_from_duckdb(file_system.rm, f"tetherfs://{old_file}")
    assert read_directory(client, directory) == {"file": b"old"}


def wait_for_quota(client, directory):
    """Returns once a file of 100,000 bytes exceeds the quota of `directory`."""
    while True:
        try:
            write_file(client, f"{directory}/probe", bytes(100_000))
        except OSError as error:
            if error.errno == errno.EDQUOT:
                return
        finally:
            client.unlink(f"{directory}/probe")


@pytest.fixture
def full_directory(cluster, client, directory):
    project_name = cluster.create_project(directory).name
    cluster.run_admin_command("quota", "set", "--project", project_name, "--bytes", "1000")
    wait_for_quota(client, directory)
    return directory


def test_cleanup_of_duckdb_keeps_the_old_file_after_a_failed_close(
        file_system, client, old_file, full_directory, call_from_duckdb):
    file = call_from_duckdb(file_system.open, f"tetherfs://{old_file}", "wb")
    file.write(bytes(100_000))
    with pytest.raises(OSError, match="quota"):
        file.close()
    call_from_duckdb(file_system.rm, f"tetherfs://{old_file}")
    assert read_directory(client, full_directory) == {"file": b"old"}
    call_from_duckdb(file_system.rm, f"tetherfs://{old_file}")
    assert read_directory(client, full_directory) == {}


def test_duckdb_removes_its_published_output(file_system, client, directory, old_file,
                                             call_from_duckdb):
    file = call_from_duckdb(file_system.open, f"tetherfs://{old_file}", "wb")
    file.close()
    call_from_duckdb(file_system.rm, f"tetherfs://{old_file}")
    assert read_directory(client, directory) == {}


def test_discarded_output_frees_its_quota(file_system, full_directory):
    for _ in range(5):
        file = file_system.open(f"{full_directory}/file", "wb")
        file.write(bytes(600))
        file.flush()
        file.raw.sync()
        file.discard()


class ChargedOrphanError(Exception):
    """The file of a killed process counts toward a quota."""


@pytest.mark.xfail(strict=True, raises=ChargedOrphanError, reason="it stays for the grace period")
def test_known_issue_killed_writer_leaves_its_quota_to_its_rerun(cluster, file_system, client,
                                                                 full_directory):
    result = run_program(cluster, full_directory, """
        import os, signal
        file = file_system.open(path, "wb")
        file.write(bytes(600))
        file.flush()
        file.raw.sync()
        os.kill(os.getpid(), signal.SIGKILL)
    """)
    assert result.returncode == -signal.SIGKILL, result.stderr
    assert client.listdir(full_directory) == []
    try:
        file_system.pipe_file(f"{full_directory}/file", bytes(600))
    except OSError as error:
        assert error.errno == errno.EDQUOT
        raise ChargedOrphanError from error


def test_killed_writer_leaves_nothing_for_its_rerun(cluster, file_system, client, directory):
    result = run_program(cluster, directory, """
        import os, signal
        file = file_system.open(path, "wb")
        file.write(b"stored")
        file.flush()
        file.raw.sync()
        file.write(b"buffered")
        file.flush()
        os.kill(os.getpid(), signal.SIGKILL)
    """)
    assert result.returncode == -signal.SIGKILL, result.stderr
    file_system.pipe_file(f"{directory}/file", b"rerun")
    file_system.mv(directory, f"{directory}-published")
    assert read_directory(client, f"{directory}-published") == {"file": b"rerun"}


@pytest.mark.parametrize("detail", [False, True])
def test_listing_omits_an_output_during_its_commit(file_system, client, directory, old_file,
                                                   detail):
    publication = client.publish(old_file)
    publication.close_file()
    publication._link_temporary_name()
    assert len(client.listdir(directory)) == 2
    assert len(file_system.ls(directory, detail=detail)) == 1
    publication.commit()
    assert client.listdir(directory) == ["file"]


def run_program(cluster, directory, body):
    """`body` can use `file_system`, and `path`, which is that of the fixture old_file."""
    prologue = f"""
        import concurrent.futures, contextlib, multiprocessing, sys, threading
        from tetherfs.file_system import TetherFileSystem
        file_system = TetherFileSystem({cluster.config!r})
        path = "{directory}/file"

        def drop_output(*_):
            file = file_system.open(path, "wb")
            file.write(b"data")

        def drop_output_in_thread():
            thread = threading.Thread(target=drop_output)
            thread.start()
            thread.join()

        def keep_output_open():
            sys.file = file_system.open(path, "wb")

        def retry_output():
            drop_output()
            file_system.pipe_file(path, b"new")
    """
    program = textwrap.dedent(prologue) + textwrap.dedent(body)
    return subprocess.run([sys.executable, "-c", program], capture_output=True, text=True,
                          timeout=100)


@pytest.mark.parametrize("body, exit_status", [
    ("drop_output()", 120),
    ("keep_output_open()", 120),
    ("drop_output(); sys.exit(0)", 120),
    ("drop_output(); sys.exit(3)", 3),
    ("drop_output(); file_system.pipe_file(path + '2', b'')", 120),
    ("with file_system.open(path, 'wb'): sys.exit(0)", 120),
    ("file_system.open(path, 'wb').discard()", 0),
    ("with contextlib.suppress(KeyError), file_system.open(path, 'wb'): raise KeyError", 0)])
def test_unclosed_output_fails_the_process(cluster, client, directory, old_file, body, exit_status):
    result = run_program(cluster, directory, body)
    assert result.returncode == exit_status, result.stderr
    assert read_file(client, old_file) == b"old"


@pytest.mark.parametrize("body", [
    "retry_output()",
    "drop_output(); file_system.rm(path)",
    "path += '2'; drop_output(); file_system.rm(path)",
    "drop_output(); file_system.rm(file_system._parent(path), recursive=True)",
    "import atexit; atexit.register(file_system.open(path, 'wb').close)"])
def test_output_that_is_finished_later_does_not_fail_the_process(cluster, directory, old_file,
                                                                 body):
    result = run_program(cluster, directory, body)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("call", ["rm(path)", "mv(path + '2', path)"])
def test_change_of_another_name_ends_no_loss(cluster, directory, old_file, call):
    result = run_program(cluster, directory, f"""
        file_system.open("{directory}/tmp_file", "wb")
        file_system.pipe_file(path + "2", b"")
        file_system.{call}
    """)
    assert result.returncode == 120, result.stderr


@pytest.mark.parametrize("function, exit_status", [("drop_output", 120), ("keep_output_open", 120),
                                                   ("retry_output", 0)])
def test_unclosed_output_fails_only_its_worker_process(cluster, directory, function, exit_status):
    result = run_program(cluster, directory, f"""
        with file_system.open(path + "2", "wb"):
            worker = multiprocessing.get_context("fork").Process(target={function})
            worker.start()
            worker.join()
        print(worker.exitcode)
    """)
    assert (result.returncode, result.stdout) == (0, f"{exit_status}\n"), result.stderr


@pytest.mark.parametrize("call", ["pool.apply(function)", "executor.submit(function).result()"])
def test_unclosed_output_fails_its_task_in_a_pool(cluster, directory, call):
    result = run_program(cluster, directory, f"""
        context = multiprocessing.get_context("fork")
        executor = concurrent.futures.ProcessPoolExecutor(1, context)
        with context.Pool(1) as pool, executor:
            for function in (drop_output, int, drop_output_in_thread, retry_output) * 10:
                try:
                    {call}
                    print("returned")
                except OSError as error:
                    print(error.filename == path)
    """)
    assert result.stdout.split() == ["True", "returned"] * 20, result.stderr


class UnreportedLossError(Exception):
    """A task has returned, and its output is absent."""


@pytest.mark.xfail(strict=True, raises=UnreportedLossError, reason="a pool ignores exit statuses")
def test_known_issue_output_that_outlives_its_task_fails_the_pool(cluster, client, directory):
    result = run_program(cluster, directory, """
        with multiprocessing.get_context("fork").Pool(1) as pool:
            print("started")
            pool.apply(keep_output_open)
    """)
    assert result.stdout == "started\n"
    if result.returncode == 0 and "file" not in client.listdir(directory):
        raise UnreportedLossError


def test_directory_with_a_dropped_output_is_not_moved(file_system, client, directory, old_file):
    with pytest.warns(RuntimeWarning, match="not published"):
        file_system.open(old_file, "wb").write(b"data")
    for source in (directory, old_file):
        with pytest.raises(OSError, match="not closed"):
            file_system.mv(source, f"{directory}-final")
    with pytest.raises(OSError, match="not closed"):
        file_system.copy(directory, f"{directory}-copy", recursive=True)
    file_system.pipe_file(old_file, b"new")
    file_system.mv(directory, f"{directory}-final")
    assert read_directory(client, f"{directory}-final") == {"file": b"new"}


def make_pyarrow_function(name):
    """Debian has no pyarrow. The function opens a file and does not close it."""
    module = {"__name__": "pyarrow.fs"}
    exec(f"""if True:
        def {name}(file_system, path):
            return file_system.open(path, "wb")
    """, module)
    return module[name]


def test_copy_files_of_pyarrow_gets_the_error_from_write(file_system, client, full_directory):
    file = make_pyarrow_function("copy_files")(file_system, f"{full_directory}/file")
    with pytest.raises(OSError, match="quota exceeded"):
        file.write(bytes(100_000))
    assert client.listdir(full_directory) == []


def test_ignored_error_of_copy_files_fails_the_process(cluster, directory):
    result = run_program(cluster, directory, """
        __name__ = "pyarrow.fs"
        def copy_files():
            file = file_system.open(path, "wb")
            file_system.mkdir(path)
            with contextlib.suppress(OSError):
                file.close()
        copy_files()
    """)
    assert result.returncode == 120, result.stderr


def test_finalizer_of_pyarrow_publishes_nothing(file_system, client, directory, old_file,
                                                monkeypatch):
    module = types.ModuleType("pyarrow")
    monkeypatch.setitem(sys.modules, "pyarrow", module)
    exec("""class Writer:
        def __init__(self, file): self.file = file
        def __del__(self): self.file.close()
    """, vars(module))
    with pytest.warns(RuntimeWarning, match="not published"):
        module.Writer(file_system.open(old_file, "wb")).file.write(b"")
    assert read_directory(client, directory) == {"file": b"old"}
    with file_system.open(old_file, "wb") as file:
        module.Writer(file)
        file.write(b"new")
    assert read_directory(client, directory) == {"file": b"new"}


def test_stream_of_pyarrow_buffers_equal_writes(file_system, directory):
    with make_pyarrow_function("open_output_stream")(file_system, f"{directory}/file") as file:
        for _ in range(10):
            file.write(bytes(16))
        assert file.raw.tell() == 0


def test_threads_publish_concurrently(file_system, client, directory):
    def publish_file(index):
        file_system.pipe_file(f"tetherfs://{directory}/{index}", b"data")

    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        list(executor.map(publish_file, range(300)))
    assert sorted(map(int, client.listdir(directory))) == list(range(300))


def test_output_in_a_collected_cycle_is_not_published(file_system, client, directory):
    cycle = [file_system.open(f"{directory}/file", "wb")]
    cycle[0].write(b"data")
    cycle.append(cycle)
    with pytest.warns(RuntimeWarning, match="not published"):
        del cycle
        gc.collect()
    assert client.listdir(directory) == []


@pytest.mark.parametrize("ending", ["pass", "raise KeyError", "def keep_globals(): pass"])
def test_output_that_is_open_at_exit_is_not_published(cluster, client, directory, ending):
    program = f"""if True:
        from tetherfs.file_system import TetherFileSystem
        file = TetherFileSystem({cluster.config!r}).open("{directory}/file", "w")
        file.write("data")
        {ending}
    """
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert "not published" in result.stderr
    assert client.listdir(directory) == []


@MODES
def test_transaction_with_a_released_output_publishes_nothing(file_system, client, directory,
                                                              old_file, mode, data):
    with pytest.raises(OSError, match="not closed"), file_system.transaction:
        file_system.pipe_file(f"{directory}/other", b"data")
        with pytest.warns(RuntimeWarning, match="not published"):
            file_system.open(old_file, mode).write(data)
    assert read_directory(client, directory) == {"file": b"old"}


def test_transaction_with_an_open_file_publishes_nothing(file_system, client, directory, old_file):
    with pytest.raises(ValueError, match="still open"), file_system.transaction:
        file_system.pipe_file(f"{directory}/other", b"data")
        wrapper = io.TextIOWrapper(file_system.open(old_file, "wb"))
        wrapper.write("pending text")
    assert read_directory(client, directory) == {"file": b"old"}


def test_failed_commit_ends_the_transaction(file_system, client, directory):
    with pytest.raises(FileExistsError), file_system.transaction:
        file_system.pipe_file(f"{directory}/file", b"data", mode="create")
        file_system.pipe_file(f"{directory}/other", b"data")
        write_file(client, f"{directory}/file", b"old")
    file_system.pipe_file(f"{directory}/later", b"data")
    assert read_directory(client, directory) == {"file": b"old", "later": b"data"}


def test_transaction_publishes_the_files_beside_a_caught_exception(file_system, client, directory):
    with file_system.transaction:
        file_system.pipe_file(f"{directory}/first", b"1")
        with contextlib.suppress(KeyError), file_system.open(f"{directory}/failed", "wb"):
            raise KeyError
        with contextlib.suppress(KeyError), file_system.transaction:
            file_system.pipe_file(f"{directory}/nested", b"2")
            raise KeyError
        with file_system.transaction:
            file_system.pipe_file(f"{directory}/last", b"3")
    assert read_directory(client, directory) == {"first": b"1", "last": b"3"}


@pytest.mark.parametrize("mode, data", [("ab", b"data"), ("a", "data")])
def test_compressed_append_reports_its_error(cluster, file_system, directory, mode, data):
    path = f"{directory}/log"
    for _ in range(2):
        with file_system.open(path, mode, compression="gzip") as file:
            file.write(data)
    assert gzip.decompress(file_system.cat_file(path)) == b"datadata"
    file = TetherFileSystem(cluster.config, timeout=3).open(path, mode, compression="gzip")
    file.write(data)
    with cluster.stop_servers(), pytest.raises(OSError):
        file.close()


@pytest.mark.parametrize("interface", ["publish", "open", "fsspec.open"])
def test_signal_on_entry_to_a_write_fails_the_publication(cluster, file_system, client, directory,
                                                          interface):
    def interrupt_first_call(frame, event, argument):
        # Python also runs signal handlers on entry to a function.
        if frame.f_code.co_filename.startswith(tetherfs.__path__[0]):
            raise KeyboardInterrupt

    path, previous_function = f"{directory}/file", sys.gettrace()
    output = {"publish": lambda: client.publish(path, "w"),
              "open": lambda: file_system.open(path, "w"),
              "fsspec.open": lambda: fsspec.open(f"tetherfs://{path}", "w", config=cluster.config)}
    with pytest.raises(OSError, match="interrupted"), output[interface]() as file:
        with pytest.raises(KeyboardInterrupt):
            sys.settrace(interrupt_first_call)
            for _ in range(1000):
                file.write("x" * 1000)
        sys.settrace(previous_function)
    assert not file_system.exists(path)
