"""A program that may take an exception for a success learns of its discarded outputs."""

import asyncio
import concurrent.futures
import contextlib
import errno
import textwrap

import fsspec
import pandas
import pytest
from fsspec.implementations import cached

from test_client import read_file, write_file
from test_fsspec_output import raise_key_error, read_directory, run_program
from tetherfs import publication, unfinished_outputs

# Each statement registers an output with `stack`, and writes b"new".
STATEMENTS = {
    "publish": "stack.enter_context(file_system.client.publish(path)).write(b'new')",
    "open": "stack.enter_context(file_system.open(path, 'wb')).write(b'new')",
    "OpenFile": "stack.enter_context(OpenFile(file_system, path, 'w')).write('new')",
    "callback": "file = file_system.open(path, 'wb'); stack.callback(file.close); "
                "file.write(b'new')",
    "transaction": "stack.enter_context(file_system.transaction); file_system.pipe(path, b'new')"}
INTERFACES = pytest.mark.parametrize("interface", STATEMENTS)

PROLOGUE = '''
from fsspec.core import OpenFile

class Done(Exception):
    pass

def write_and_close(error):
    stack = contextlib.ExitStack()
    try:
        add_output(stack)
        raise error
    finally:
        stack.close()

# The suite does not depend on click. This has the control flow of its version 8.1.
click = {"__name__": "click.core", "contextlib": contextlib, "sys": sys}
exec("""
class Exit(RuntimeError):
    exit_code = 0

def exit():
    raise Exit

def parse_args():
    exit()  # The callback of --help.

def main(command):
    stack = contextlib.ExitStack()
    try:
        try:
            command(stack)
            exit()
        finally:
            stack.close()
    except Exit:
        sys.exit(0)
""", click)
rich_click = {**click, "__name__": "rich_click.rich_command"}
rich_click["main"] = type(click["main"])(click["main"].__code__, rich_click)
'''


@pytest.fixture
def path(client, directory):
    write_file(client, f"{directory}/file", b"old")
    return f"{directory}/file"


@pytest.fixture
def run_writer(cluster, client, directory, path):
    """The function returns the exit status of `body` and the content of `path`."""
    def run_body(body, interface="open", expects_warning=False):
        result = run_program(cluster, directory, f"{PROLOGUE}\ndef add_output(stack): "
                             f"{STATEMENTS[interface]}\n{textwrap.dedent(body)}")
        print(result.stderr)
        if result.returncode == 120:
            assert path in result.stderr
        assert not expects_warning or "is not published" in result.stderr
        return result.returncode, read_file(client, path)

    return run_body


@INTERFACES
@pytest.mark.parametrize("package", ["click", "rich_click"])
def test_click_command_that_returns_publishes(run_writer, interface, package):
    assert run_writer(f"{package}['main'](add_output)", interface) == (0, b"new")


@INTERFACES
def test_help_of_a_click_subcommand_is_no_loss(run_writer, client, directory, interface):
    assert run_writer("click['main'](lambda stack: (add_output(stack), click['parse_args']()))",
                      interface) == (0, b"old")
    assert client.listdir(directory) == ["file"]


@INTERFACES
def test_click_command_that_exits_early_fails_the_process(run_writer, interface):
    assert run_writer("""
        try:
            click["main"](lambda stack: (add_output(stack), click["exit"]()))
        except OSError as error:
            print(error, file=sys.stderr)
    """, interface) == (120, b"old")


@INTERFACES
def test_close_during_control_flow_gives_a_warning(run_writer, interface):
    assert run_writer("with contextlib.suppress(Done): write_and_close(Done)", interface,
                      expects_warning=True) == (0, b"old")


@INTERFACES
def test_retry_ends_the_loss(run_writer, interface):
    assert run_writer("""
        with contextlib.suppress(OSError):
            write_and_close(GeneratorExit)
        with contextlib.ExitStack() as stack:
            add_output(stack)
    """, interface) == (0, b"new")


@INTERFACES
def test_caught_failure_is_no_loss(run_writer, interface):
    assert run_writer("""
        with contextlib.suppress(KeyError):
            write_and_close(KeyError)
        with contextlib.suppress(Done), contextlib.ExitStack() as stack:
            add_output(stack)
            raise Done
    """, interface) == (0, b"old")


def test_caught_failure_of_any_class_is_no_loss(run_writer):
    assert run_writer("""
        import io, subprocess, zlib
        for error in (EOFError(), subprocess.TimeoutExpired("tool", 1), zlib.error()):
            with contextlib.suppress(type(error)):
                with io.TextIOWrapper(file_system.open(path, "wb")):
                    raise error
            with contextlib.suppress(type(error)), OpenFile(file_system, path, "w"):
                raise error
    """) == (0, b"old")


@pytest.mark.parametrize("interface", ["publish", "transaction"])
@pytest.mark.parametrize("body", ["""
    with contextlib.ExitStack() as stack:
        add_output(stack)
        sys.exit(0)
""", """
    with contextlib.suppress(click["Exit"]), contextlib.ExitStack() as stack:
        add_output(stack)
        click["exit"]()
""", """
    def generate_items():
        with contextlib.ExitStack() as stack:
            add_output(stack)
            yield
    next(generate_items())
""", """
    def generate_items():
        with contextlib.closing(contextlib.ExitStack()) as stack:
            add_output(stack)
            yield
    next(generate_items())
"""], ids=["exit", "click_exit", "generator", "generator_with_close"])
def test_successful_exit_from_a_block_fails_the_process(run_writer, body, interface):
    assert run_writer(body, interface) == (120, b"old")


@pytest.mark.parametrize("statement", ["return True", "return error_type is ValueError"])
def test_close_in_the_exit_of_a_class_gives_a_warning(run_writer, statement):
    assert run_writer(f"""
        class Writer:
            def __enter__(self):
                self.file = file_system.open(path, "wb")

            def __exit__(self, error_type, *_):
                self.file.close()
                {statement}

        with contextlib.suppress(KeyError), Writer():
            raise KeyError
    """, expects_warning=True) == (0, b"old")


def test_discard_ends_the_loss_of_a_publication(run_writer):
    assert run_writer("""
        publication = file_system.client.publish(path)
        with contextlib.suppress(StopIteration), publication:
            raise StopIteration
        publication.discard()
    """) == (0, b"old")


def test_exit_after_a_commit_is_no_loss(run_writer):
    assert run_writer("""
        publication = file_system.client.publish(path)
        with publication as file:
            file.write(b"new")
            publication.commit()
            sys.exit(0)
    """) == (0, b"new")


def test_transaction_that_never_ends_fails_the_process(cluster, directory):
    result = run_program(cluster, directory,
                         "file_system.start_transaction(); file_system.pipe(path, b'new')")
    assert result.returncode == 120, result.stderr


def test_forked_child_leaves_the_transaction(run_writer, client, directory):
    assert run_writer("""
        with file_system.transaction:
            file_system.pipe(path, b"new")
            worker = multiprocessing.get_context("fork").Process(
                target=file_system.pipe, args=(path + ".child", b"data"))
            worker.start()
            worker.join()
            assert (worker.exitcode, file_system.cat(path)) == (0, b"old")
    """) == (0, b"new")
    assert read_directory(client, directory) == {"file": b"new", "child": b"data"}


@pytest.mark.parametrize("interface", ["publish", "transaction"])
def test_exit_of_a_forked_child_is_no_loss(run_writer, interface):
    assert run_writer("""
        import os
        with contextlib.ExitStack() as stack:
            add_output(stack)
            if os.fork() == 0:
                sys.exit(0)
            assert os.wait()[1] == 0
    """, interface) == (0, b"new")


@pytest.fixture(params=["publish", "open"])
def output(request, client, file_system, path):
    return client.publish(path) if request.param == "publish" else file_system.open(path, "wb")


def test_exit_stack_close_discards_through_a_class(client, path, output):
    class Wrapper:
        def __enter__(self):
            return output.__enter__()

        def __exit__(self, *error_details):
            return output.__exit__(*error_details)

    with pytest.raises(KeyError), contextlib.closing(contextlib.ExitStack()) as stack:
        stack.enter_context(Wrapper()).write(b"partial")
        raise KeyError
    assert read_file(client, path) == b"old"


def test_exit_stack_aclose_discards_through_an_asynchronous_generator(client, path, output):
    @contextlib.asynccontextmanager
    async def open_output():
        with output as file:
            yield file

    async def write_and_fail():
        async with contextlib.aclosing(contextlib.AsyncExitStack()) as stack:
            (await stack.enter_async_context(open_output())).write(b"partial")
            raise KeyError

    with pytest.raises(KeyError):
        asyncio.run(write_and_fail())
    assert read_file(client, path) == b"old"


def test_output_that_a_callback_of_exit_stack_close_opens_is_published(file_system, client, path):
    with pytest.raises(KeyError), contextlib.closing(contextlib.ExitStack()) as stack:
        stack.callback(file_system.pipe_file, path, b"error report")
        raise KeyError
    assert read_file(client, path) == b"error report"


@pytest.mark.parametrize("interface", ["publish", "open", "transaction"])
def test_handled_exception_in_a_callback_of_exit_stack_close_is_no_failure(run_writer, interface):
    assert run_writer("""
        @contextlib.contextmanager
        def open_report():
            with contextlib.ExitStack() as stack:
                add_output(stack)
                with contextlib.suppress(KeyError):
                    yield

        def write_report():
            with open_report():
                raise KeyError

        outer_stack = contextlib.ExitStack()
        outer_stack.callback(write_report)
        outer_stack.close()
    """, interface) == (0, b"new")


def test_output_is_published_if_the_transaction_ends_during_its_open(
        file_system, client, path, monkeypatch):
    publish = file_system.client.publish

    def end_transaction_and_publish(*arguments):
        file_system.end_transaction()  # As another thread can.
        return publish(*arguments)

    monkeypatch.setattr(file_system.client, "publish", end_transaction_and_publish)
    file_system.start_transaction()
    file_system.pipe_file(path, b"new")
    assert read_file(client, path) == b"new"


def test_commits_of_a_transaction_do_not_scan_its_registrations(file_system, directory,
                                                                monkeypatch):
    registration_counts = []
    monkeypatch.setattr(publication, "remove_registrations", lambda *_: registration_counts.append(
        len(unfinished_outputs._registrations)))
    with file_system.transaction:
        file_system.pipe({f"{directory}/{index}": b"data" for index in range(3)})
    assert registration_counts == [0, 0, 0]


def fail_write(file_system, path):
    with pytest.raises(OSError) as raised, file_system.open(path, "wb") as file:
        file.seek(2**60)
        file.write(bytes(2**20))
    assert raised.value.errno == errno.EFBIG


def test_transaction_with_a_failed_write_publishes_nothing(file_system, client, directory, path):
    with pytest.raises(OSError, match="not closed successfully"), file_system.transaction:
        file_system.pipe_file(path, b"new")
        fail_write(file_system, f"{directory}/large")
    assert read_directory(client, directory) == {"file": b"old"}


def test_transaction_publishes_the_retry_of_a_failed_write(file_system, client, directory, path):
    with file_system.transaction:
        fail_write(file_system, path)
        file_system.pipe_file(path, b"new")
    assert read_directory(client, directory) == {"file": b"new"}


@pytest.fixture
def cache_options(cluster, tmp_path):
    return {"tetherfs": {"config": cluster.config}, "simplecache": {"cache_storage": str(tmp_path)}}


@pytest.mark.parametrize("mode, data", [("wb", b"data"), ("w", "data")])
def test_exception_prevents_the_upload_of_a_cache(client, path, cache_options, mode, data):
    url = f"simplecache::tetherfs://{path}"
    with pytest.raises(KeyError), fsspec.open(url, mode, **cache_options) as file:
        file.write(data)
        raise KeyError
    assert read_file(client, path) == b"old"
    try:
        raise KeyError
    except KeyError:
        with fsspec.open(url, mode, **cache_options) as file:
            file.write(data)
    assert read_file(client, path) == b"data"


@pytest.fixture(params=[cached.SimpleCacheFileSystem, cached.WholeFileCacheFileSystem])
def cache(request, file_system, tmp_path):
    return request.param(fs=file_system, cache_storage=str(tmp_path))


def test_exception_prevents_the_upload_of_a_cached_text_file(client, path, cache):
    with pytest.raises(KeyError), cache.open(path, "w") as file:
        file.write("partial")
        raise KeyError
    with pytest.raises(KeyError), contextlib.ExitStack() as stack:
        stack.enter_context(cache.open(path, "w")).write("partial")
        raise KeyError
    assert read_file(client, path) == b"old"


def test_cached_text_file_that_is_opened_during_an_exception_is_uploaded(client, path, cache):
    class ErrorReporter(contextlib.AbstractContextManager):
        def __exit__(self, *_):
            with cache.open(path, "w") as file:
                file.write("report")

    try:
        with ErrorReporter():
            raise KeyError
    except KeyError:
        assert read_file(client, path) == b"report"
        with cache.open(path, "w") as file:
            file.write("retry")
    assert read_file(client, path) == b"retry"


def test_exit_of_pyarrow_prevents_the_upload_of_a_cache(client, path, cache):
    parquet = {"__name__": "pyarrow.parquet.core"}  # The suite does not depend on pyarrow.
    exec("def __exit__(file, *error_details): file.close()", parquet)
    with pytest.raises(KeyError):
        parquet["__exit__"](cache.open(path, "wb"), KeyError, KeyError(), None)
    assert read_file(client, path) == b"old"


@pytest.mark.skipif(int(pandas.__version__.partition(".")[0]) < 3,
                    reason="pandas before 3.0 takes a chained URL for a local path")
def test_exception_in_pandas_prevents_the_upload_of_a_cache(client, path, cache_options):
    class Unprintable:
        def __str__(self):
            raise KeyError

    with pytest.raises(KeyError):
        pandas.DataFrame({"count": [1, Unprintable()]}).to_csv(
            f"simplecache::tetherfs://{path}", storage_options=cache_options)
    assert read_file(client, path) == b"old"


@pytest.mark.parametrize("mode, data", [("wb", b"new"), ("w", "new")])
def test_successful_exit_from_the_block_of_a_cache_keeps_the_content(
        run_writer, client, directory, tmp_path, mode, data):
    assert run_writer(f"""
        from fsspec.implementations.cached import SimpleCacheFileSystem
        cache = SimpleCacheFileSystem(fs=file_system, cache_storage="{tmp_path}")
        with cache.open(path, {mode!r}) as file:
            file.write({data!r})
            sys.exit(0)
    """) == (120, b"old")
    assert read_directory(client, directory) == {"file": b"old", "unpublished": b"new"}


class UnreportedDiscardError(Exception):
    """A process has exited with 0, and its complete output is absent."""


@pytest.mark.xfail(strict=True, raises=UnreportedDiscardError, reason="it counts as a failure")
@pytest.mark.parametrize("error_class", ["IndexError", "EOFError", "Done"])
def test_known_issue_error_that_ends_the_input_keeps_the_output(run_writer, error_class):
    exit_status, content = run_writer(f"""
        with contextlib.suppress({error_class}):
            with contextlib.closing(contextlib.ExitStack()) as stack:
                add_output(stack)
                raise {error_class}
    """)
    assert exit_status in (0, 120)
    if (exit_status, content) == (0, b"old"):
        raise UnreportedDiscardError


class PartialOutputError(Exception):
    """The output of a failed writer has replaced a file."""


@pytest.mark.xfail(strict=True, raises=PartialOutputError, reason="no exception is being handled")
def test_known_issue_exit_stack_that_is_closed_by_a_failed_one_discards(client, path, output):
    inner_stack = contextlib.ExitStack()
    with pytest.raises(KeyError), contextlib.ExitStack() as stack:
        stack.callback(inner_stack.close)
        stack.callback(raise_key_error)
        inner_stack.enter_context(output).write(b"partial")
    if read_file(client, path) == b"partial":
        raise PartialOutputError


@pytest.mark.xfail(strict=True, raises=PartialOutputError, reason="no exception is raised yet")
def test_known_issue_failed_exit_of_a_click_context_discards(client, path, output):
    click = {"__name__": "click.core"}
    exec("def exit(stack, code): stack.close(); raise SystemExit(code)", click)  # As from 8.2 on.
    stack = contextlib.ExitStack()
    stack.enter_context(output).write(b"partial")
    with pytest.raises(SystemExit):
        click["exit"](stack, 1)
    if read_file(client, path) == b"partial":
        raise PartialOutputError


@pytest.mark.xfail(strict=True, raises=PartialOutputError, reason="the upload is a new output")
def test_known_issue_close_during_an_exception_prevents_an_upload(client, path, cache_options):
    context = fsspec.open(f"simplecache::tetherfs://{path}", "wb", **cache_options)
    with pytest.raises(KeyError):
        try:
            context.open().write(b"partial")
            raise KeyError
        finally:
            context.close()
    if read_file(client, path) == b"partial":
        raise PartialOutputError


NEEDS_CURRENT_CACHE = pytest.mark.skipif(not hasattr(cached, "WriteCachedTransaction"),
                                         reason="this fsspec has no WriteCachedTransaction")


@NEEDS_CURRENT_CACHE
@pytest.mark.xfail(strict=True, raises=PartialOutputError, reason="no exception is left at its end")
def test_known_issue_transaction_of_a_cache_omits_a_failed_file(file_system, client, path,
                                                                tmp_path):
    cache = cached.SimpleCacheFileSystem(fs=file_system, cache_storage=str(tmp_path))
    with cache.transaction, contextlib.suppress(KeyError), cache.open(path, "wb") as file:
        file.write(b"partial")
        raise KeyError
    if read_file(client, path) == b"partial":
        raise PartialOutputError


class FalseLossError(Exception):
    """A process has exited with 120, although its output is published."""


@NEEDS_CURRENT_CACHE
@pytest.mark.xfail(strict=True, raises=FalseLossError, reason="open_files uploads the file again")
def test_known_issue_exit_after_the_close_of_a_cached_file_is_no_loss(run_writer, tmp_path):
    exit_status, content = run_writer(f"""
        from fsspec.core import OpenFiles
        from fsspec.implementations.cached import SimpleCacheFileSystem
        cache = SimpleCacheFileSystem(fs=file_system, cache_storage="{tmp_path}")
        with OpenFiles([OpenFile(cache, path, "wb")], mode="wb", fs=cache) as (file,):
            file.write(b"new")
            file.close()
            sys.exit(0)
    """)
    assert exit_status in (0, 120) and content == b"new"
    if exit_status == 120:
        raise FalseLossError


@pytest.mark.xfail(strict=True, raises=UnreportedDiscardError, reason="the blocks count as nested")
def test_known_issue_failed_transaction_keeps_the_file_of_another_thread(file_system, client, path):
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        with pytest.raises(KeyError), file_system.transaction:
            transaction = executor.submit(lambda: file_system.transaction.__enter__()).result()
            executor.submit(file_system.pipe_file, path, b"new").result()
            raise KeyError
        executor.submit(transaction.__exit__, None, None, None).result()
    if read_file(client, path) == b"old":
        raise UnreportedDiscardError
