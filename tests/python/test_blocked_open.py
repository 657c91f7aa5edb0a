import contextlib
import errno
import os
import pathlib
import signal
import subprocess
import sys
import time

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


def test_blocked_creating_open_does_not_reach_the_published_rerun(cluster, client, directory):
    # The reply to the blocked lookup precedes the rerun, and the job reads it afterwards.
    program = f"""if True:
        import os, signal, tetherfs
        client = tetherfs.Client({cluster.config!r})
        client.stat("{directory}")
        os.kill(os.getpid(), signal.SIGSTOP)
        print("opening", flush=True)
        try:
            with client.open("{directory}/out", "wb") as file:
                file.write(b"stale")
        except OSError as error:
            print(error.errno)
    """
    with subprocess.Popen([sys.executable, "-c", program], stdout=subprocess.PIPE) as job:
        try:
            os.waitpid(job.pid, os.WUNTRACED)
            try:
                for server in SERVER_IDS:
                    pause_server(cluster, server)
                job.send_signal(signal.SIGCONT)
                assert job.stdout.readline() == b"opening\n"
                time.sleep(0.1)
                job.send_signal(signal.SIGSTOP)
                os.waitpid(job.pid, os.WUNTRACED)
            finally:
                for server in SERVER_IDS:
                    cluster.send_signal(server, signal.SIGCONT)
            time.sleep(3)
            write_file(client, f"{directory}/out", b"output of the rerun")
            client.rename(directory, f"{directory}-published")
        finally:
            job.send_signal(signal.SIGCONT)
        assert [int(line) for line in job.stdout] == [errno.ENOENT]
    assert read_file(client, f"{directory}-published/out") == b"output of the rerun"
