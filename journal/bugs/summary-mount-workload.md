# Bugs found by the mount workload and the property tests

## A write from outside the file's group kept its setgid bit

- **Symptom.** The property test shrank a difference from ext4 to two calls: root creates a file with mode 02666, and a user outside its group
  writes to it. ext4 on Linux 7.3 clears the bit, and TetherFS kept it.
- **Cause.** The servers cleared setgid only together with group execution. Linux also clears it if the writer is not in the file's group.
- **Fix.** The servers and the model apply that rule to writes, truncations and changes of owner. The property test then found the opposite
  difference: the mount sent writes without supplementary groups, so a member lost the bit. It now sends them for a file that was opened with
  setgid. `WriteFromOutsideTheGroupClearsSetgidWithoutGroupExecution` covers both.
- **Why tests missed it.** The model had the same rule as the servers, and no test with this mode used a real file system as its oracle.

## A directory that another mount had moved could not be renamed

- **Symptom.** The first run of the `namespace` scenario, without any fault, repeated one rename for minutes because it kept getting `ESTALE`.
  Three calls reproduce it: B stats `queued/job`, A renames it to `running/job`, and B renames that to `done/job`. `mv` hides it by calling `stat` first.
- **Cause.** The kernel keeps one entry per directory inode. When a lookup finds the directory under another parent, it tries to take the mount's
  rename lock to move that entry, and fails with `ESTALE` if the lock is taken. A rename between two directories makes its lookups while holding that lock.
- **Fix.** The daemon remembers the parent under which the kernel caches each directory. If a lookup finds another parent, and `/proc/PID/syscall`
  shows that the caller is in a rename, it replies with an alias node id, which has no entry to move. These were rejected without being built:

  | Option | Fault |
  | --- | --- |
  | Invalidate the old entry | It needs the old parent's lock, which the rename may hold, and an open descriptor keeps the entry |
  | An alias for every moved directory | A working directory inside it would never learn the new location |
  | An alias when a thread repeats a lookup | Two calls of `name_to_handle_at` look the same, and would put the alias in a handle |

- **What remains.** Any other lookup of a moved directory still fails while another thread's rename holds the lock. The daemon does not learn of that
  failure, so the next rename of that directory fails too, until a `stat` succeeds. The workload counts these as `retries_after_ESTALE`.
- **Why tests missed it.** In the claim tests only the loser's target had moved, and the kernel's one repetition then failed at the source with the
  expected `ENOENT`. No test passed a directory on from mount to mount. `RenamesADirectoryThatAnotherMountHasMoved` does.

## Faults of the tests themselves

- **A deleted file's handle opened twice in about 15 minutes.** The test's child processes inherited the workload's descriptors until their `exec`, so the
  file was still open on that mount. The workload now has its own descriptor table.
- **The kernel hid `no-generation-check`.** It rejects a reply to a handle's lookup that has another node id, so the bug shows only while the inode is
  cached. The `handle` scenario now keeps half of its inodes with `O_PATH` descriptors. The bug then showed within 15 s in 4 of 4 runs.
- **`snapshot` finished no round in 20 minutes.** On a loaded machine a daemon was killed before it had made the 4,608 links. That phase now resumes.

## An exclusive create was applied twice

It occurred once, in the `namespace` scenario of
`--workload mount --servers 3 --faults kill-mount,pause-mount,discard-replies,kill --lock-lease-seconds 1 --orphan-grace-seconds 2 --object-number-bits 10`,
with a load average near 200 on 32 cores:

```
[221, 224] mount 0: unlink(d, "file") -> ok
[231, 240] mount 2: unlink(d, "file") -> ok
[233, 338] mount 0: create(d, "file", O_EXCL) -> 5:768
[339, 342] mount 0: list(d) -> "file" = 5:768
```

The second unlink can only have removed the file of the slow create, yet that file is listed afterwards.
The daemon of mount 0 had just been paused for 7.5 s.

- **Cause.** The kernel's retry, not the servers. The create commits and its reply is delayed. The other mount unlinks the file, and the servers
  collect it after the grace period, since nobody has it open yet. The kernel follows the `CREATE` reply with a `GETATTR` for its permission check, gets
  `ESTALE`, and repeats the whole `open`. `CreateIsNotRepeatedIfItsFileWasCollectedMeanwhile` reproduces it by withholding the reply.
- **Fix.** If that one `GETATTR` is stale, the daemon answers with the attributes of the creation and link count 0. Later calls on the descriptor
  fail with `ESTALE`.
- **Why tests missed it.** It needs a delay longer than the orphan grace period, which is 5 minutes by default.
