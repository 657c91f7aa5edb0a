"""Usage: inherited_burst.py OLD_BINARY NEW_BINARY

At feature version 5, a daemon of the previous release buffers a burst of appends under an
exclusive registration. Its successor must store them, and end that registration.
"""
import concurrent.futures
import os
import pathlib
import sys
import tempfile
import threading

from testbed import Testbed, run_command, wait_until

# A burst begins after 8 appends.
MIN_LINE_COUNT = 1000


def append_lines(descriptor, stop, lines):
    while not stop.is_set():
        line = f"{len(lines)}\n".encode()
        assert os.write(descriptor, line) == len(line)
        lines.append(line)


def run_takeover(testbed):
    testbed.start_old_servers()
    writer = testbed.start_mount(testbed.old_binary, "writer")
    reader = testbed.start_mount(testbed.new_binary, "reader")
    descriptor = os.open(writer / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    lines = []
    stop = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        appender = executor.submit(append_lines, descriptor, stop, lines)
        try:
            wait_until(lambda: len(lines) >= MIN_LINE_COUNT or appender.done(), "a burst runs")
            run_command(testbed.new_binary, "mount", "--takeover",
                        "--config", testbed.cluster / "client.toml", writer)
            expected_count = len(lines) + 10
            wait_until(lambda: len(lines) >= expected_count or appender.done(), "appends continue")
        finally:
            stop.set()
        appender.result()
    assert (reader / "log").read_bytes() == b"".join(lines), "the log lacks returned appends"
    os.close(descriptor)
    (reader / "log").rename(reader / "published")
    print(f"PASSED: {len(lines)} appends survived the takeover.")


def main():
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory(prefix="tetherfs-upgrade-") as directory:
        with Testbed(pathlib.Path(directory), *map(os.path.abspath, sys.argv[1:])) as testbed:
            run_takeover(testbed)


if __name__ == "__main__":
    main()
