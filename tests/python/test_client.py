import concurrent.futures
import errno
import multiprocessing
import os
import pickle
import random
import signal
import subprocess
import sys

import pytest

import tetherfs


def write_file(client, path, data):
    with client.open(path, "wb") as file:
        file.write(data)


def read_file(client, path):
    with client.open(path) as file:
        return file.read()


def get_error_number(function, *arguments, **kwargs):
    with pytest.raises(OSError) as failure:
        function(*arguments, **kwargs)
    return failure.value.errno


@pytest.mark.parametrize("size", [0, 1, 65536, 9_000_001])
def test_another_client_reads_a_closed_file(client, other_client, directory, size):
    data = random.Random(size).randbytes(size)
    write_file(client, f"{directory}/file", data)
    assert read_file(other_client, f"{directory}/file") == data
    assert other_client.stat(f"{directory}/file").size == size


@pytest.mark.parametrize("mode", ["w+b", "a+b"])
def test_random_calls_match_a_local_file(client, directory, tmp_path, mode):
    generator = random.Random(1)
    with client.open(f"{directory}/file", mode) as file, open(tmp_path / "file", mode) as model:
        for _ in range(300):
            method = generator.choice(["read", "write", "seek", "truncate"])
            argument = generator.randrange(generator.choice([10, 600_000]))
            if method == "write":
                argument = generator.randbytes(argument)
            assert getattr(file, method)(argument) == getattr(model, method)(argument)
            file.flush()
            model.flush()
    assert read_file(client, f"{directory}/file") == (tmp_path / "file").read_bytes()


def test_concurrent_appends_are_all_kept(client, other_client, directory):
    def append_line(index):
        with (client, other_client)[index % 2].open(f"{directory}/log", "a") as file:
            file.write(f"{index}\n")

    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        list(executor.map(append_line, range(100)))
    assert sorted(map(int, read_file(client, f"{directory}/log").split())) == list(range(100))


def test_handle_follows_renames_and_becomes_stale(cluster, client, other_client, directory):
    write_file(client, f"{directory}/old", b"first")
    handle = client.get_handle(f"{directory}/old")
    assert cluster.run_command("handle", "get", "--config", cluster.config,
                               f"{directory}/old").decode().strip() == handle
    client.rename(f"{directory}/old", f"{directory}/new")
    write_file(client, f"{directory}/old", b"second")
    assert other_client.resolve_handle(handle) == f"{directory}/new"
    with other_client.open_handle(handle) as file:
        client.rename(f"{directory}/old", f"{directory}/new")
        assert file.read() == b"first"
        for function in (other_client.open_handle, other_client.resolve_handle):
            with pytest.raises(tetherfs.StaleHandleError):
                function(handle)
            assert get_error_number(function, handle[:-1]) == errno.EINVAL


def test_listing_has_several_pages_and_any_names(client, directory):
    names = {str(index) for index in range(4200)} | {os.fsdecode(b"\xff\n"), "é" * 127}
    with concurrent.futures.ThreadPoolExecutor(32) as executor:
        list(executor.map(lambda name: client.symlink("abc", f"{directory}/{name}"), names))
    assert sorted(client.listdir(directory)) == sorted(names)
    sizes = {name: attributes.size for name, attributes in client.scandir(directory)}
    assert sizes == dict.fromkeys(names, 3)


def test_only_relative_symbolic_links_are_followed(client, directory):
    client.makedirs(f"{directory}/a/b")
    write_file(client, f"{directory}/a/file", b"data")
    for name, target in [("b", "a/b"), ("loop", "loop"), ("absolute", f"{directory}/a/file"),
                         ("outside", f"../..{directory}/a/file"), ("dangling", "a/new")]:
        client.symlink(target, f"{directory}/{name}")
        assert client.readlink(f"{directory}/{name}") == target
    assert read_file(client, f"{directory}/b/../file") == b"data"
    assert client.stat(f"{directory}/b", follow_symlinks=False).is_symlink()
    assert get_error_number(client.open, f"{directory}/loop") == errno.ELOOP
    assert get_error_number(client.open, f"{directory}/absolute") == errno.EXDEV
    assert get_error_number(client.open, f"{directory}/outside") == errno.EXDEV
    write_file(client, f"{directory}/dangling", b"new")
    assert read_file(client, f"{directory}/a/new") == b"new"


def test_bad_input_changes_nothing(client, directory):
    path = f"{directory}/file"
    write_file(client, path, b"data")
    assert get_error_number(client.open, f"{directory}/absent") == errno.ENOENT
    assert get_error_number(client.open, directory, "wb") == errno.EISDIR
    assert get_error_number(client.open, f"{path}/child", "wb") == errno.ENOTDIR
    assert get_error_number(client.open, path, "xb") == errno.EEXIST
    assert get_error_number(client.listdir, path) == errno.ENOTDIR
    assert get_error_number(client.rmdir, directory) == errno.ENOTEMPTY
    assert get_error_number(client.rmdir, "/") == errno.EINVAL
    assert get_error_number(client.publish, f"{directory}/{'x' * 256}") == errno.ENAMETOOLONG
    with pytest.raises(ValueError, match="null byte"):
        client.unlink(f"{path}\0.tmp")
    with pytest.raises(ValueError, match="mode"):
        client.open(path, "wr")
    with pytest.raises(LookupError):
        client.open(path, "w", encoding="unknown")
    with pytest.raises(ValueError, match="size"), client.open(path, "r+b") as file:
        file.truncate(2**64)
    with pytest.raises(OSError, match="absent.toml"):
        tetherfs.Client("absent.toml")
    assert client.listdir(directory) == ["file"]
    assert read_file(client, path) == b"data"


def test_rename_modes(client, directory):
    first, second = f"{directory}/first", f"{directory}/second"
    write_file(client, first, b"1")
    write_file(client, second, b"2")
    assert get_error_number(client.rename, first, second, replace=False) == errno.EEXIST
    client.exchange_names(first, second)
    assert (read_file(client, first), read_file(client, second)) == (b"2", b"1")


def test_attributes_follow_the_umask_and_changes(cluster, directory):
    previous_umask = os.umask(0o077)
    client = tetherfs.Client(cluster.config)
    os.umask(previous_umask)
    path = f"{directory}/file"
    client.publish(path).commit()
    assert client.stat(path).mode == 0o100600
    client.chmod(path, 0o444)
    client.set_modification_time(path, 123)
    attributes = client.stat(path)
    assert (attributes.mode, attributes.modification_time_ns) == (0o100444, 123)
    assert (attributes.uid, attributes.gid) == (os.geteuid(), os.getegid())


def test_forked_child_uses_the_client_but_no_inherited_file(client, directory):
    def run_child():
        write_file(client, f"{directory}/child", b"child")
        assert get_error_number(publication.commit) == errno.ECHILD

    publication = client.publish(f"{directory}/parent")
    with publication as file:
        file.write(b"parent")
        child = multiprocessing.get_context("fork").Process(target=run_child)
        child.start()
        child.join()
    assert child.exitcode == 0
    copied_client = pickle.loads(pickle.dumps(client))
    assert read_file(copied_client, f"{directory}/child") == b"child"
    assert read_file(copied_client, f"{directory}/parent") == b"parent"


def test_exit_stores_open_files_and_discards_publications(cluster, client, directory):
    program = f"""if True:
        import tetherfs
        client = tetherfs.Client({cluster.config!r})
        file = client.open("{directory}/file", "w")
        file.write("data")
        publication = client.publish("{directory}/output")
        publication.file.write(b"partial")
        client.close()
    """
    subprocess.run([sys.executable, "-c", program], check=True)
    assert client.listdir(directory) == ["file"]
    assert read_file(client, f"{directory}/file") == b"data"


def test_interrupted_append_is_not_repeated(client, directory, monkeypatch):
    def call_and_interrupt(*arguments, **kwargs):
        monkeypatch.undo()
        tetherfs.raw_file.call_function(*arguments, **kwargs)
        raise KeyboardInterrupt

    file = client.open(f"{directory}/log", "ab")
    file.write(b"record")
    monkeypatch.setattr(tetherfs.raw_file, "call_function", call_and_interrupt)
    with pytest.raises(KeyboardInterrupt):
        file.flush()
    assert get_error_number(file.close) == errno.EIO
    assert read_file(client, f"{directory}/log") == b"record"


@pytest.mark.skipif(os.geteuid() != 0, reason="setting groups requires root")
def test_last_of_65536_groups_grants_access(cluster, client, directory):
    os.setegid(165_535)
    try:
        with tetherfs.Client(cluster.config) as owner:
            owner.mkdir(f"{directory}/shared")
            owner.chmod(f"{directory}/shared", 0o770)
    finally:
        os.setegid(0)
    program = f"""if True:
        import ctypes, os, tetherfs
        os.setgroups(range(100_000, 165_536))
        os.seteuid(1001)
        ctypes.CDLL(None).setfsuid(0)  # Only root can read the key.
        with tetherfs.Client({cluster.config!r}).publish("{directory}/shared/file") as file:
            file.write(bytes(1_000_000))
    """
    subprocess.run([sys.executable, "-c", program], check=True)
    assert client.stat(f"{directory}/shared/file").uid == 1001


def test_forked_child_keeps_the_umask_of_its_client(cluster, directory):
    previous_umask = os.umask(0o077)
    client = tetherfs.Client(cluster.config)
    os.umask(previous_umask)
    child = multiprocessing.get_context("fork").Process(target=client.mkdir,
                                                        args=(f"{directory}/private",))
    child.start()
    child.join()
    assert client.stat(f"{directory}/private").mode & 0o777 == 0o700


@pytest.mark.parametrize("size", [-1, 1_000_000])
def test_failed_read_leaves_no_gap(client, directory, monkeypatch, size):
    def time_out(*arguments, **kwargs):
        raise TimeoutError

    data = random.Random(1).randbytes(2_000_000)
    write_file(client, f"{directory}/file", data)
    with client.open(f"{directory}/file", "r+b") as file:
        file.read(1)
        with monkeypatch.context() as patch, pytest.raises(TimeoutError):
            patch.setattr(tetherfs.raw_file, "call_function", time_out)
            file.read(size)
        assert get_error_number(file.read, 1) == errno.EIO
        file.seek(1)
        assert file.read() == data[1:]


@pytest.mark.parametrize("collection", ["del cycle; gc.collect()", "pass"])
def test_collection_of_a_cycle_stores_its_open_files(cluster, client, directory, collection):
    program = f"""if True:
        import gc, tetherfs
        class Cycle:
            def __del__(self):
                self.client.mkdir("{directory}/finalized")
        client = tetherfs.Client({cluster.config!r})
        cycle = Cycle()
        cycle.client, cycle.itself = client, cycle
        del client
        cycle.file = cycle.client.open("{directory}/file", "w")
        cycle.file.write("data")
        cycle.reader = cycle.client.open("{directory}/file")
        cycle.publication = cycle.client.publish("{directory}/output")
        cycle.publication.file.write(b"partial")
        {collection}
    """
    subprocess.run([sys.executable, "-c", program], check=True)
    assert sorted(client.listdir(directory)) == ["file", "finalized"]
    assert read_file(client, f"{directory}/file") == b"data"


def test_seek_before_the_start_gives_einval(client, directory):
    write_file(client, f"{directory}/file", b"abc")
    with client.open(f"{directory}/file") as file:
        assert get_error_number(file.seek, -4, os.SEEK_END) == errno.EINVAL
        assert file.read() == b"abc"


def test_writable_open_follows_the_buffered_writes_of_another_client(client, other_client,
                                                                     directory):
    with other_client.open(f"{directory}/log", "wb") as first_file:
        first_file.write(b"step 1\n")
        first_file.flush()
        with client.open(f"{directory}/log", "r+b") as file:
            file.seek(0, os.SEEK_END)
            file.write(b"step 2\n")
    assert read_file(client, f"{directory}/log") == b"step 1\nstep 2\n"


def test_revoked_file_cannot_truncate_the_output_of_its_rerun(cluster, client, directory):
    program = f"""if True:
        import os, signal, sys, tetherfs
        file = tetherfs.Client({cluster.config!r}).open("{directory}/out.tmp", "wb").detach()
        file.write(b"stale")
        os.kill(os.getpid(), signal.SIGSTOP)
        for function in (file.sync, lambda: file.truncate(1)):
            try:
                function()
            except OSError as error:
                print(error.errno)
    """
    # A job that is delayed for a second before it stops has no registration to revoke.
    error_numbers = []
    for _ in range(5):
        with subprocess.Popen([sys.executable, "-c", program], stdout=subprocess.PIPE) as job:
            try:
                os.waitpid(job.pid, os.WUNTRACED)
                write_file(client, f"{directory}/out.tmp", b"output of the rerun")
                client.rename(f"{directory}/out.tmp", f"{directory}/out")
            finally:
                job.send_signal(signal.SIGCONT)
            if error_numbers := [int(line) for line in job.stdout]:
                break
    assert error_numbers == [errno.EIO, errno.EIO]
    assert read_file(client, f"{directory}/out") == b"output of the rerun"


def test_idle_file_cannot_change_the_output_of_its_rerun(cluster, client, directory):
    write_file(client, f"{directory}/out.tmp", b"earlier run")
    program = f"""if True:
        import os, signal, tetherfs
        file = tetherfs.Client({cluster.config!r}).open("{directory}/out.tmp", "r+b").detach()
        os.kill(os.getpid(), signal.SIGSTOP)
        try:
            file.write(b"stale")
            file.sync()
        except OSError as error:
            print(error.errno)
    """
    with subprocess.Popen([sys.executable, "-c", program], stdout=subprocess.PIPE) as job:
        try:
            os.waitpid(job.pid, os.WUNTRACED)
            write_file(client, f"{directory}/out.tmp", b"output of the rerun")
            client.rename(f"{directory}/out.tmp", f"{directory}/out")
        finally:
            job.send_signal(signal.SIGCONT)
        assert [int(line) for line in job.stdout] == [errno.EIO]
    assert read_file(client, f"{directory}/out") == b"output of the rerun"


def test_child_that_is_forked_while_other_threads_connect_can_connect(cluster):
    program = f"""if True:
        import os, signal, threading, tetherfs
        def connect_client():
            tetherfs.Client({cluster.config!r}).stat("/")
        def connect_repeatedly():
            while True:
                connect_client()
        for _ in range(4):
            threading.Thread(target=connect_repeatedly, daemon=True).start()
        for _ in range(150):
            if os.fork() == 0:
                signal.alarm(60)
                connect_client()
                os._exit(0)
            if os.wait()[1] != 0:
                os._exit(1)
        os._exit(0)
    """
    subprocess.run([sys.executable, "-c", program], check=True)


def test_exit_handler_of_the_c_library_can_get_an_error(cluster, directory):
    # exit(3) destroys thread-local objects before the handler, which gets ECHILD in a child.
    program = f"""if True:
        import ctypes, os, tetherfs
        library, libc = ctypes.CDLL("libtetherfs.so.0"), ctypes.CDLL(None)
        client = tetherfs.Client({cluster.config!r})
        file = client.open("{directory}/file", "wb")
        try:
            client.stat("{directory}/absent")
        except FileNotFoundError:
            libc["__cxa_atexit"](library.tetherfs_sync_file, file.raw._pointer, None)
        if os.fork() == 0:
            libc.exit(0)
        os._exit(os.wait()[1] != 0)
    """
    subprocess.run([sys.executable, "-c", program], check=True)
