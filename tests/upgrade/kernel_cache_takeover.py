"""Usage: kernel_cache_takeover.py OLD_BINARY NEW_BINARY

The new release takes over a mount whose kernel has cached the names of busy directories, a sealed
tree, an ACL and a directory's second inode. No call may then get an outdated answer, also if
the first successor is killed.
"""
import contextlib
import os
import pathlib
import struct
import subprocess
import sys
import tempfile

from testbed import TIMEOUT_SECONDS, Testbed, run_command

ACCESS_ACL = "system.posix_acl_access"
BUSY_DIRECTORY_COUNT = 20
PRELOAD_DIRECTORY = pathlib.Path(__file__).resolve().parents[1] / "cluster/preload"


def encode_user_acl(uid):
    no_id = 0xffffffff
    entries = [(1, 6, no_id), (2, 6, uid), (4, 0, no_id), (16, 6, no_id), (32, 0, no_id)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)


def open_path(testbed, path, flags=os.O_PATH):
    descriptor = os.open(path, flags)
    testbed.callback(os.close, descriptor)
    return descriptor


def take_over_with_kill(testbed, mountpoint):
    """The successor is killed before its first invalidation, and its reaper starts another."""
    trigger = testbed.directory / "trigger"
    trigger.touch()
    library = testbed.directory / "preload.so"
    run_command("clang++-19", "-shared", "-fPIC", "-o", library,
                PRELOAD_DIRECTORY / "kill_before_invalidation.cpp")
    subprocess.run([testbed.new_binary, "mount", "--takeover", "--config",
                    testbed.cluster / "client.toml", mountpoint], timeout=TIMEOUT_SECONDS,
                   env=dict(os.environ, LD_PRELOAD=str(library),
                            KILL_BEFORE_INVALIDATION_TRIGGER=str(trigger)))
    assert not trigger.exists(), "the successor was not killed"


def run_takeover(testbed, kills_successor):
    testbed.start_old_servers()
    host, other = (testbed.start_mount(testbed.old_binary, name) for name in ("host", "other"))
    busy_names = [f"busy/{index}" for index in range(BUSY_DIRECTORY_COUNT)]
    for name in ["study/staging/run", "study/archive", *busy_names]:
        (other / name).mkdir(parents=True)
    for name in ("staging", "archive"):
        (other / "study" / name / "index").write_text(name)

    (other / "file").touch()
    os.setxattr(other / "file", ACCESS_ACL, encode_user_acl(1001))
    file = open_path(testbed, host / "file", os.O_RDONLY)
    assert os.getxattr(file, ACCESS_ACL) == encode_user_acl(1001)

    # The mkdir gives the moved directory a second inode, and the first stays in the sealed parent.
    first_inode = open_path(testbed, host / "study/staging/run")
    (other / "study/staging/run").rename(other / "study/archive/run")
    testbed.run_admin_command("fs", "seal", "/study")
    with contextlib.suppress(FileExistsError):
        (host / "study/archive/run").mkdir()
    second_inode = open_path(testbed, host / "study/archive/run")
    assert (host / "study/staging/index").read_text() == "staging"

    # The timeouts of these names last 400 ms, so a successor can inherit some.
    for _ in range(10):
        for name in busy_names:
            (host / name).stat()
    if kills_successor:
        take_over_with_kill(testbed, host)
    else:
        run_command(testbed.new_binary, "mount", "--takeover", "--config",
                    testbed.cluster / "client.toml", host)
    testbed.callback(run_command, "fusermount3", "-uz", host)
    for name in busy_names:
        (other / name).rmdir()
        with contextlib.suppress(FileNotFoundError):
            open_path(testbed, host / name)
            raise AssertionError(f"{name} opens after its removal")

    os.setxattr(other / "file", ACCESS_ACL, encode_user_acl(1002))
    assert os.getxattr(file, ACCESS_ACL) == encode_user_acl(1002), "the old ACL is still cached"
    for descriptor in (first_inode, second_inode, first_inode):
        parent_name = pathlib.Path(f"/proc/self/fd/{descriptor}/../index").read_text()
        assert parent_name == "archive", f'".." leads to {parent_name}'
    print("PASSED: the successor has ended the kernel's timeouts.")


def main():
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    for kills_successor in (False, True):
        with tempfile.TemporaryDirectory(prefix="tetherfs-upgrade-") as directory:
            with Testbed(pathlib.Path(directory), *map(os.path.abspath, sys.argv[1:])) as testbed:
                run_takeover(testbed, kills_successor)


if __name__ == "__main__":
    main()
