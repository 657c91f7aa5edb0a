"""A program that may take an exception for a success learns of its discarded outputs."""

import asyncio
import contextlib
import errno
import textwrap

import fsspec
import pandas
import pytest

from test_client import read_file, write_file
from test_fsspec_output import raise_key_error, read_directory, run_program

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
'''


@pytest.fixture
def path(client, directory):
    write_file(client, f"{directory}/file", b"old")
    return f"{directory}/file"


@pytest.fixture
def run_writer(cluster, client, directory, path):
    """The function returns the exit status of `body` and the content of `path`."""
    def run_body(body, interface="open"):
        result = run_program(cluster, directory, f"{PROLOGUE}\ndef add_output(stack): "
                             f"{STATEMENTS[interface]}\n{textwrap.dedent(body)}")
        print(result.stderr)
        if result.returncode == 120:
            assert path in result.stderr
        return result.returncode, read_file(client, path)

    return run_body


@INTERFACES
def test_click_command_that_returns_publishes(run_writer, interface):
    assert run_writer("click['main'](add_output)", interface) == (0, b"new")


@INTERFACES
def test_click_command_that_exits_early_fails_the_process(run_writer, interface):
    assert run_writer("""
        try:
            click["main"](lambda stack: (add_output(stack), click["exit"]()))
        except OSError as error:
            print(error, file=sys.stderr)
    """, interface) == (120, b"old")


@INTERFACES
def test_close_during_control_flow_fails_the_process(run_writer, interface):
    assert run_writer("with contextlib.suppress(Done): write_and_close(Done)",
                      interface) == (120, b"old")


@INTERFACES
def test_retry_ends_the_loss(run_writer, interface):
    assert run_writer("""
        with contextlib.suppress(Done):
            write_and_close(Done)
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


@pytest.mark.parametrize("statement, exit_status", [
    ("pass", 0), ("return False", 0), ("return True", 120),
    ("return error_type is KeyError or None", 120)])
def test_close_in_an_exit_that_may_suppress_fails_the_process(run_writer, statement, exit_status):
    assert run_writer(f"""
        class Writer:
            def __enter__(self):
                self.file = file_system.open(path, "wb")

            def __exit__(self, error_type, *_):
                self.file.close()
                {statement}

        with contextlib.suppress(KeyError), Writer():
            raise KeyError
    """) == (exit_status, b"old")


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


def test_successful_exit_from_the_block_of_a_cache_fails_the_process(run_writer, tmp_path):
    assert run_writer(f"""
        from fsspec.implementations.cached import SimpleCacheFileSystem
        cache = SimpleCacheFileSystem(fs=file_system, cache_storage="{tmp_path}")
        with cache.open(path, "wb"):
            sys.exit(0)
    """) == (120, b"old")


class UnreportedDiscardError(Exception):
    """A process has exited with 0, and its complete output is absent."""


@pytest.mark.xfail(strict=True, raises=UnreportedDiscardError, reason="it counts as a failure")
def test_known_issue_error_that_ends_the_input_keeps_the_output(run_writer):
    exit_status, content = run_writer("""
        with contextlib.suppress(IndexError):
            with contextlib.closing(contextlib.ExitStack()) as stack:
                add_output(stack)
                [].pop()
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
    with pytest.raises(KeyError), contextlib.closing(context):
        context.open().write(b"partial")
        raise KeyError
    if read_file(client, path) == b"partial":
        raise PartialOutputError
