"""Usage: inherited_permissions.py OLD_BINARY NEW_BINARY

The new release takes over a mount that has ACLs off, and one that is the upper layer of an overlay,
which the new release cannot create. It needs root.
"""
import errno
import os
import pathlib
import subprocess
import sys
import tempfile

from kernel_cache_takeover import ACCESS_ACL, encode_user_acl
from testbed import TIMEOUT_SECONDS, Testbed, run_command

USER_ID = 1001


def can_user_read(path):
    return subprocess.run(["cat", path], user=USER_ID, group=USER_ID, extra_groups=[],
                          capture_output=True, timeout=TIMEOUT_SECONDS).returncode == 0


def run_without_acls(testbed):
    testbed.start_old_servers()
    run_command(testbed.old_binary, "configure", "--acls", "off",
                "--config", testbed.cluster / "admin.toml")
    host, other = (testbed.start_mount(testbed.old_binary, name) for name in ("host", "other"))
    (host / "file").write_text("content")
    assert can_user_read(host / "file")
    testbed.take_over_mount(host)
    (other / "file").chmod(0o600)
    assert not can_user_read(host / "file"), "a remote chmod has no effect"
    try:
        os.setxattr(host / "file", ACCESS_ACL, encode_user_acl(USER_ID))
        raise AssertionError("an ACL is accepted while ACLs are off")
    except OSError as error:
        assert error.errno == errno.EOPNOTSUPP, error
    (host / "new").touch(0o666)
    assert (other / "new").stat().st_mode & 0o777 == 0o644, "the umask has no effect"
    print("PASSED: the successor enforces the modes without ACLs.")


def run_with_overlay(testbed):
    testbed.start_old_servers()
    host = testbed.start_mount(testbed.old_binary, "host")
    lower, merged = testbed.directory / "lower", testbed.directory / "merged"
    for directory in (lower, merged, host / "upper", host / "work"):
        directory.mkdir()
    for name in ("changed", "removed", "renamed"):
        (lower / name).write_text(name)
    run_command("mount", "-t", "overlay", "overlay", "-o",
                f"lowerdir={lower},upperdir={host}/upper,workdir={host}/work", merged)
    try:
        testbed.take_over_mount(host)
        with open(merged / "changed", "a") as file:
            file.write("!")
        (merged / "removed").unlink()
        (merged / "renamed").rename(merged / "target")
        assert sorted(os.listdir(merged)) == ["changed", "target"]
        assert (host / "upper/changed").read_text() == "changed!"
        assert (host / "upper/target").read_text() == "renamed"

        (merged / "private").write_text("content")
        assert can_user_read(merged / "private")
        os.setxattr(merged / "private", ACCESS_ACL, encode_user_acl(USER_ID + 1))
        assert not can_user_read(merged / "private"), "an ACL has no effect"
    finally:
        run_command("umount", merged)
    print("PASSED: the overlay works after the takeover.")


def main():
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    if os.geteuid() != 0:
        print("SKIPPED inherited_permissions.py: it needs root.", file=sys.stderr)
        return
    os.umask(0o022)
    for run_takeover in (run_without_acls, run_with_overlay):
        with tempfile.TemporaryDirectory(prefix="tetherfs-upgrade-") as directory:
            os.chmod(directory, 0o755)
            with Testbed(pathlib.Path(directory), *map(os.path.abspath, sys.argv[1:])) as testbed:
                run_takeover(testbed)


if __name__ == "__main__":
    main()
