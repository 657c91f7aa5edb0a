# pjdfstest, fsx and fsstress

These ran as root on mounts of three servers with default settings, before commit `42d504e`. None found a fault. The mount's write path and its
rules for sizes and pages have been replaced since.

**pjdfstest** (`prove -r tests`): all 238 files and 8,798 tests pass. 28 of them are failures that the suite expects on
Linux, and ext4 has the same 28. 71 files skip themselves because they need FreeBSD or a particular file system. Two of those,
`posix_fallocate/00.t` and `rename/22.t`, pass without that condition.

**fsx** from xfstests: 3,073,596 operations in 33 runs, most of them concurrent. Each
includes `mmap`, `truncate`, `fallocate`, hole punching, zeroing and `copy_file_range`. The count includes the 6 of 17 kinds
of operation that fsx skips as [not supported](../docs/posix.md#not-supported).

| Seeds (`-S`) | Operations each | Options |
| --- | --- | --- |
| 1 | 193,801, then stopped | None: files of up to 256 KiB |
| 2 to 7 | 125,000 | `-c 50` |
| 20 to 35 | 50,000 | `-c 50` |
| 8 | 10,000 | `-l 41943040 -o 6291456 -c 20`: up to 10 chunks |
| 9 | 100,000 | `-l 20971520 -o 131072 -c 100` |
| 10 | 99,795, then stopped | `-l 49152 -o 16384 -c 10`: mostly inline data |
| 11 | 50,000 | `-Z -r 4096 -w 4096 -t 4096`: `O_DIRECT` |
| 12 | 30,000 | `-l 20971520 -o 524288 -c 50`, while each server is killed and restarted in turn |
| 40 to 43 | 10,000 | `-l 20971520 -o 524288 -c 50` |
| 102 | 1,000,000 | None. The servers had one core each, 3 partitions, a 10 s orphan grace period and their data on tmpfs. The only run with direct I/O for `O_RDWR` |

**fsstress** from xfstests: `-p 4 -n 10000` on each of two mounts at once, in the same directory, while each server is killed
and restarted in turn. No call returned `EIO` or `ESTALE`, and `tetherfs fsck` then found a consistent tree. Two
runs of 4,000 operations in one process gave the same results, names, owners, modes and contents as on ext4. They left out the
unsupported operations and those whose arguments depend on `st_blksize`.
