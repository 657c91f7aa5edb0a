"""A local cluster and its mounts, each of which may run another release."""
import contextlib
import json
import os
import pathlib
import select
import signal
import subprocess
import time

TIMEOUT_SECONDS = 120
SERVER_COUNT = 3


def wait_until(condition, description):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"timed out waiting until {description}"
        time.sleep(0.05)


def run_command(*arguments):
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True,
                          timeout=TIMEOUT_SECONDS).stdout


def stop_process(process_id):
    """Returns when every thread has stopped, which kill(2) does not wait for."""
    os.kill(process_id, signal.SIGSTOP)
    for status in pathlib.Path(f"/proc/{process_id}/task").glob("*/status"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            wait_until(lambda: "State:\tT" in status.read_text(), f"process {process_id} stops")


class Testbed(contextlib.ExitStack):
    """Its exit unmounts every mount and stops the servers."""

    def __init__(self, directory, old_binary, new_binary):
        super().__init__()
        self.directory = directory
        self.cluster = directory / "cluster"
        self.old_binary = old_binary
        self.new_binary = new_binary
        self.daemons = {}

    def start_old_servers(self):
        self.callback(run_command, self.new_binary, "cluster", "stop", self.cluster)
        run_command(self.old_binary, "cluster", "start", self.cluster,
                    "--servers", str(SERVER_COUNT), "--cores", "2")

    def upgrade_server(self, number):
        process = os.pidfd_open(int((self.cluster / f"server-{number}" / "pid").read_text()))
        signal.pidfd_send_signal(process, signal.SIGTERM)
        assert select.select([process], [], [], TIMEOUT_SECONDS)[0], f"server {number} still runs"
        os.close(process)
        run_command(self.new_binary, "cluster", "start", self.cluster)
        self.run_admin_command("status", "--wait")

    @contextlib.contextmanager
    def pause_servers(self):
        with contextlib.ExitStack() as resumptions:
            for path in self.cluster.glob("server-*/pid"):
                process_id = int(path.read_text())
                resumptions.callback(os.kill, process_id, signal.SIGCONT)
                stop_process(process_id)
            yield

    def run_admin_command(self, *arguments):
        return run_command(self.new_binary, *arguments, "--config", self.cluster / "admin.toml")

    def get_feature_version(self):
        return json.loads(self.run_admin_command("status", "--wait", "--json"))["feature_version"]

    def start_daemon(self, binary, mountpoint, *options):
        daemon = self.daemons[mountpoint] = subprocess.Popen(
            [binary, "mount", "--foreground", *options, "--config", self.cluster / "client.toml",
             mountpoint])
        self.callback(daemon.wait, TIMEOUT_SECONDS)
        self.callback(daemon.terminate)
        return daemon

    def take_over_mount(self, mountpoint):
        predecessor = self.daemons[mountpoint]
        self.start_daemon(self.new_binary, mountpoint, "--takeover")
        predecessor.wait(TIMEOUT_SECONDS)

    def start_mount(self, binary, name):
        mountpoint = self.directory / name
        mountpoint.mkdir()
        self.callback(subprocess.run, ["fusermount3", "-uzq", mountpoint])
        daemon = self.start_daemon(binary, mountpoint)
        wait_until(lambda: mountpoint.is_mount() or daemon.poll() is not None, f"{name} is mounted")
        assert daemon.poll() is None, f"the daemon of {name} has exited"
        return mountpoint

    def kill_daemon(self, mountpoint):
        """Also kills its reaper, which would start a successor."""
        daemon = self.daemons[mountpoint]
        daemon.send_signal(signal.SIGSTOP)
        for children in pathlib.Path(f"/proc/{daemon.pid}/task").glob("*/children"):
            for child in children.read_text().split():
                os.kill(int(child), signal.SIGKILL)
        daemon.kill()
        daemon.wait()
