"""Usage: rolling_upgrade.py OLD_BINARY NEW_BINARY

Upgrades three servers one at a time, while mounts of both releases publish files and read each
other's. No call may fail, and every published file must be complete. The new release takes
over a mount with running jobs before the upgrade of the servers, and another one after it.
A second cluster checks the guard after a lapse beside the old release.
"""
import concurrent.futures
import contextlib
import errno
import fcntl
import itertools
import mmap
import os
import pathlib
import random
import signal
import sys
import tempfile
import threading

from testbed import SERVER_COUNT, Testbed, stop_process, wait_until

FILE_SIZES = (1, 3000, 33_000, 1_500_000)


def generate_content(name):
    generator = random.Random(name)
    return generator.randbytes(generator.choice(FILE_SIZES))


def check_content(path):
    assert path.read_bytes() == generate_content(path.name), f"{path} has wrong content"


def try_rename(source, target):
    """Returns False if the rename fails with EIO."""
    try:
        source.rename(target)
    except OSError as error:
        if error.errno != errno.EIO:
            raise
        return False
    return True


class Publisher:
    """Writes files through `writer`, and renames and reads them through `reader`."""

    def __init__(self, executor, stop, writer, reader):
        self.names = []
        self.future = executor.submit(self.publish_files, stop, writer, reader)

    def publish_files(self, stop, writer, reader):
        while not stop.wait(0.05):
            name = f"{writer.name}-{reader.name}-{len(self.names)}"
            (writer / "staging" / name).write_bytes(generate_content(name))
            check_content((reader / "staging" / name).rename(reader / "results" / name))
            self.names.append(name)

    def wait_for_progress(self):
        expected_count = len(self.names) + 3
        wait_until(lambda: len(self.names) >= expected_count or self.future.done(),
                   "a publisher makes progress")
        if self.future.done():
            self.future.result()


def check_buffered_write(writer, reader, stage):
    name = f"buffered-{writer.name}-{reader.name}-{stage}"
    with open(writer / "staging" / name, "wb", buffering=0) as file:
        file.write(b"buffered")
        published = (reader / "staging" / name).rename(reader / "results" / name)
        assert published.read_bytes() == b"buffered", f"{name} lacks its buffered write"


def abandon_file(testbed, name):
    mountpoint = testbed.start_mount(testbed.old_binary, "crashed")
    descriptor = os.open(mountpoint / name, os.O_CREAT | os.O_WRONLY)
    os.write(descriptor, b"unstored")
    testbed.kill_daemon(mountpoint)
    with contextlib.suppress(OSError):
        os.close(descriptor)


def check_abandoned_file(testbed, mountpoints, name):
    # On a loaded machine the daemon may have stored the write before it was killed.
    if (mountpoints[0] / name).read_bytes():
        return
    for mountpoint in mountpoints:
        assert not try_rename(mountpoint / name, mountpoint / "results" / name)
    assert f"/{name}" in testbed.run_admin_command("fs", "incomplete", "list")
    testbed.run_admin_command("fs", "incomplete", "accept", f"/{name}")
    assert try_rename(mountpoints[0] / name, mountpoints[0] / "results" / name)


def check_mapped_store(writer, reader, stage):
    """A rename must include the store."""
    name = f"mapped-{writer.name}-{stage}"
    (writer / name).write_bytes(bytes(mmap.PAGESIZE))
    with open(writer / name, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[0] = 255
        published = (reader / name).rename(reader / "results" / name)
        assert published.read_bytes()[0] == 255, "a mapped store is missing"


def check_takeover(testbed, mountpoint, reader):
    """Open descriptors keep their unstored writes, their appends and their lock."""
    lines = [f"line {index}\n".encode() for index in range(2000)]
    name, log_name = f"inherited-{mountpoint.name}", f"log-{mountpoint.name}"
    with open(mountpoint / "staging" / name, "wb", buffering=0) as file, \
            open(mountpoint / log_name, "ab", buffering=0) as log, \
            open(mountpoint / "lock", "wb") as lock, open(reader / "lock", "wb") as other_lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        file.write(b"before ")
        for index, line in enumerate(lines):
            if index == len(lines) - 10:
                testbed.take_over_mount(mountpoint)
            log.write(line)
        file.write(b"after")
        published = (reader / "staging" / name).rename(reader / "results" / name)
        assert published.read_bytes() == b"before after", "the takeover has lost a write"
        assert (reader / log_name).read_bytes() == b"".join(lines), "the takeover has lost appends"
        with contextlib.suppress(BlockingIOError):
            fcntl.flock(other_lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            raise AssertionError("the takeover has lost a lock")


def check_guard(testbed, mountpoint, other, resume_mount):
    """A rename that has waited for the servers does not publish the output of a rerun."""
    name = f"output-of-{mountpoint.name}"
    (other / name).write_bytes(b"first")
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        with testbed.pause_servers():
            renamed = executor.submit(try_rename, mountpoint / name, mountpoint / "done")
            assert not concurrent.futures.wait([renamed], timeout=6).done, "nothing has waited"
            stop_process(testbed.daemons[mountpoint].pid)
        try:
            (other / name).write_bytes(b"half")
        finally:
            resume_mount(mountpoint)
        assert not renamed.result(), f"{mountpoint.name} has published the output of a rerun"
    assert (other / name).read_bytes() == b"half", f"{name} lacks the content of the rerun"
    assert not (other / "done").exists(), f"the refused rename of {name} has created its target"


def check_guard_of_unread_call(testbed, mountpoint, other):
    """A rename that a stopped daemon has not read does not publish the output of a rerun."""
    name = f"output-of-{mountpoint.name}"
    (mountpoint / name).write_bytes(b"first")
    stop_process(testbed.daemons[mountpoint].pid)
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        try:
            renamed = executor.submit(try_rename, mountpoint / name, mountpoint / "done")
            assert not concurrent.futures.wait([renamed], timeout=3).done, "nothing has waited"
            (other / name).write_bytes(b"half")
        finally:
            testbed.take_over_mount(mountpoint)
        assert not renamed.result(), f"{mountpoint.name} has published the output of a rerun"


def run_lapses(testbed):
    testbed.start_old_servers()
    old, other = (testbed.start_mount(testbed.old_binary, name) for name in ("old", "other"))
    new = testbed.start_mount(testbed.new_binary, "new")
    check_guard(testbed, new, other, lambda path: testbed.daemons[path].send_signal(signal.SIGCONT))
    check_guard(testbed, old, other, testbed.take_over_mount)
    check_guard_of_unread_call(testbed, testbed.start_mount(testbed.old_binary, "stopped"), other)
    print("PASSED: the guard works with old servers, and after the takeover of an old mount.")


def run_upgrade(testbed):
    testbed.start_old_servers()
    old_version = testbed.get_feature_version()
    old, second_old = (testbed.start_mount(testbed.old_binary, name) for name in ("old", "old2"))
    new = testbed.start_mount(testbed.new_binary, "new")
    for name in ("staging", "results"):
        (old / name).mkdir()
    abandon_file(testbed, "abandoned")

    pairs = [(old, old), (old, second_old), (old, new), (new, old)]
    stop = threading.Event()
    executor = concurrent.futures.ThreadPoolExecutor(len(pairs))
    testbed.callback(stop.set)
    publishers = [Publisher(executor, stop, *pair) for pair in pairs]
    check_takeover(testbed, second_old, new)
    for stage in range(SERVER_COUNT + 1):
        if stage > 0:
            testbed.upgrade_server(stage)
        if stage == SERVER_COUNT:
            wait_until(lambda: testbed.get_feature_version() > old_version, "the version rises")
        check_mapped_store(new, old, stage)
        check_mapped_store(old, new, stage)
        for pair, publisher in zip(pairs, publishers):
            check_buffered_write(*pair, stage)
            publisher.wait_for_progress()
    check_takeover(testbed, old, new)
    for publisher in publishers:
        publisher.wait_for_progress()
    stop.set()
    for publisher in publishers:
        publisher.future.result()

    check_abandoned_file(testbed, [old, new], "abandoned")
    names = list(itertools.chain.from_iterable(publisher.names for publisher in publishers))
    verifier = testbed.start_mount(testbed.new_binary, "verifier")
    for name in names:
        check_content(verifier / "results" / name)
    for command in ("fsck", "scrub"):
        testbed.run_admin_command(command)
    print(f"PASSED: {len(names)} files were published during the upgrade.")


def main():
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    for run_test in (run_upgrade, run_lapses):
        with tempfile.TemporaryDirectory(prefix="tetherfs-upgrade-") as directory:
            with Testbed(pathlib.Path(directory), *map(os.path.abspath, sys.argv[1:])) as testbed:
                run_test(testbed)


if __name__ == "__main__":
    main()
