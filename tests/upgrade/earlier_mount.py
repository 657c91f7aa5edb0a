"""Usage: earlier_mount.py OLD_BINARY NEW_BINARY

OLD_BINARY is from before feature version 5. In a new cluster, its mount reads files but opens none
for writing, because a rename on another mount would omit its modified pages.
"""
import errno
import os
import pathlib
import sys
import tempfile

from testbed import Testbed


def check_refused_open(path, flags):
    try:
        os.close(os.open(path, flags))
    except OSError as error:
        assert error.errno == errno.EPERM, f"{path}: {error}"
    else:
        raise AssertionError(f"{path} was opened with the flags {flags:#o}")


def main():
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    old_binary, new_binary = map(os.path.abspath, sys.argv[1:])
    with tempfile.TemporaryDirectory(prefix="tetherfs-upgrade-") as directory:
        with Testbed(pathlib.Path(directory), new_binary, new_binary) as testbed:
            testbed.start_old_servers()
            new = testbed.start_mount(new_binary, "new")
            old = testbed.start_mount(old_binary, "old")
            (new / "input").write_bytes(b"content")
            # A current client would hold a lease on the file after these.
            for _ in range(100):
                assert (old / "input").read_bytes() == b"content"
            check_refused_open(old / "input", os.O_RDWR)
            check_refused_open(old / "output", os.O_CREAT | os.O_WRONLY)
    print("PASSED: the earlier mount only reads.")


if __name__ == "__main__":
    main()
