# Packages and the mount helper

TetherFS ran only from its build directory, and `mount -t tetherfs` failed with "unknown filesystem type".

## Package format

| Option | Result |
| --- | --- |
| CPack | Not built. The scripts for the system user and the units would be ours, and `/sbin/mount.tetherfs` lies outside the prefix of `cmake --install` |
| debhelper over a finished build | Chosen. It computes the dependencies and writes those scripts. `dh_dwz` is off, because dwz cannot read Clang's DWARF 5 |

The manual pages and the completion are printed by the program from its parser. The test still compares them with every `--help`.

## The archive

| Option | Result |
| --- | --- |
| A static program | Not built. Debian has no static prometheus-cpp, and a static glibc loads the host's NSS modules |
| Bundled libraries, the host's glibc | Not built. Hosts with an older glibc than Debian 12's 2.36 could not run it |
| Bundled libraries and loader, behind a shell script | Chosen |

`/proc/self/exe` is then the loader, and the server executes itself again. `get_program_path` recognizes that case by an `AT_BASE` of 0.

## `subdir=`

| Option | Result |
| --- | --- |
| A bind mount of the subdirectory | Not built. The daemon walks from the root to move dentries, so it would hold a mount of the root, and `umount` would not end it |
| The subdirectory as the daemon's root node | Chosen |

The bound root has the node id and generation that the directory has on every other mount, so its handle is portable in both directions.
An unbound root is node 1 on every mount, and its handle would open another directory. `subdir=` therefore needs `CAP_SYS_ADMIN`.
Paths from the servers start at the file system's root, so `resolve_mount_paths` removes the root's current path.

## `ro`

The superblock is read-only. Two of the daemon's own calls then get `EROFS`. The rename of a dentry is a fallback for a lookup that met a lock,
and the lookup is repeated instead, as for a mountpoint. The barrier on an inode's lock waits for writers, of which there are none.

## Repeated mounts

`mount -a` skips an fstab line whose source and target are in the mount table, also if the daemon is dead. The source is therefore not the
config path. `mount -a` always runs the helper, which keeps a working mount and replaces a dead one. It tells them apart by reading an
attribute in the `system.` namespace, because `stat` would wait for an unavailable cluster.

Unmounting first would let a job's retry write into the directory below. The new mount is attached beneath the dead one instead.

## A trial on a clean system

The package of `fbd73f8d` was installed as the docs say in a new Debian 12 image, with systemd and Linux 6.1, under software emulation on a loaded host.
After a reboot the server units, an fstab entry, an automount and an autofs map worked. One fstab entry failed, because the servers needed over 10 s to start.
The mount helper now waits 60 s by default.

`bench publish` then ran on two mounts through 50 takeovers, 50 kills of the daemon and a server kill. It saw no violation, `fsck` was clean, and
`TetherFSServerDown` fired. Emulation allowed only 883 operations in 26 minutes, with stalls of up to 53 s, so this tests the installation and not the takeover under load.
