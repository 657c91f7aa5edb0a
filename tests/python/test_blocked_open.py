import contextlib
import errno
import os
import pathlib
import signal
import subprocess
import sys
import time

import pytest

from test_client import read_file, write_file

SERVER_IDS = (1, 2, 3)


def pause_server(cluster, server):
    """Returns when every thread has stopped, which kill(2) does not wait for."""
    cluster.send_signal(server, signal.SIGSTOP)
    process_id = int((cluster.directory / f"server-{server}" / "pid").read_text())
    for status in pathlib.Path(f"/proc/{process_id}/task").glob("*/status"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            while "State:\tT" not in status.read_text():
                time.sleep(0.001)


@contextlib.contextmanager
def block_job(cluster, program):
    """Yields the stopped process of `program`, whose call has waited 3 s for its first reply."""
    with subprocess.Popen([sys.executable, "-c", program], stdout=subprocess.PIPE) as job:
        try:
            os.waitpid(job.pid, os.WUNTRACED)
            try:
                for server in SERVER_IDS:
                    pause_server(cluster, server)
                job.send_signal(signal.SIGCONT)
                assert job.stdout.readline() == b"calling\n"
                while "State:\tS" not in pathlib.Path(f"/proc/{job.pid}/status").read_text():
                    time.sleep(0.001)
                time.sleep(0.1)
                job.send_signal(signal.SIGSTOP)
                os.waitpid(job.pid, os.WUNTRACED)
            finally:
                for server in SERVER_IDS:
                    cluster.send_signal(server, signal.SIGCONT)
            time.sleep(3)
            yield job
        finally:
            job.send_signal(signal.SIGCONT)


def test_blocked_creating_open_does_not_reach_the_published_rerun(cluster, client, directory):
    # The reply to the blocked lookup precedes the rerun, and the job reads it afterwards.
    program = f"""if True:
        import os, signal, tetherfs
        client = tetherfs.Client({cluster.config!r})
        client.stat("{directory}")
        os.kill(os.getpid(), signal.SIGSTOP)
        print("calling", flush=True)
        try:
            with client.open("{directory}/out", "wb") as file:
                file.write(b"stale")
        except OSError as error:
            print(error.errno)
    """
    with block_job(cluster, program) as job:
        write_file(client, f"{directory}/out", b"output of the rerun")
        client.rename(directory, f"{directory}-published")
        job.send_signal(signal.SIGCONT)
        assert [int(line) for line in job.stdout] == [errno.ENOENT]
    assert read_file(client, f"{directory}-published/out") == b"output of the rerun"


@pytest.mark.parametrize("call", ["client.rename(path, path + '-done')", "client.chmod(path, 0)",
                                  "file_system.mv(path, path + '-done')",
                                  "file_system.mv(directory, directory + '-done')"])
@pytest.mark.parametrize("has_rerun", [False, True])
def test_call_that_waits_in_its_path_fails_only_if_a_rerun_has_begun(cluster, client, directory,
                                                                     call, has_rerun):
    write_file(client, f"{directory}/out", b"first")
    program = f"""if True:
        import os, signal
        from tetherfs.file_system import TetherFileSystem
        file_system = TetherFileSystem({cluster.config!r})
        client, directory, path = file_system.client, "{directory}", "{directory}/out"
        client.stat("/")
        os.kill(os.getpid(), signal.SIGSTOP)
        print("calling", flush=True)
        try:
            {call}
        except OSError as error:
            print(error.errno)
    """
    with block_job(cluster, program) as job:
        if has_rerun:
            write_file(client, f"{directory}/out", b"half")
        job.send_signal(signal.SIGCONT)
        assert [int(line) for line in job.stdout] == [errno.EIO] * has_rerun
    if has_rerun:
        assert read_file(client, f"{directory}/out") == b"half"
