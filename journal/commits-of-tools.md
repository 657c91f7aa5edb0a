# The commits of everyday tools

## Problem

`tar x` ran at 0.7 times the speed of the faster peer. A single-threaded tool waits for each commit in turn: in `strace -T`, its calls that commit take 1 to 3 ms, and the others 0.1 ms.

## Counts

The `mutations` counters of three servers, for this repository's `src/`. The fractions are the directories.

| Tool | Before | After | What remains |
| --- | --- | --- | --- |
| `tar x` as root, per file | 4.3 | 4.3 | Create; the bytes with `futimens`; `fchown`; `fchmod` |
| `cp -a` | 3.3 | 3.3 | Create; the bytes with `futimens`; `fchmod` |
| `rsync -a` | 6.3 | 6.3 | Create; `fchmod`; the bytes; `utimensat`; `chmod`; `rename` |
| `git clone` | 2.2 | 2.2 | Create; the bytes |
| `open`, `fchmod`, `sendfile`, `close`, as in micromamba | 3 | 3 | Create; `fchmod`; the bytes |
| `rm -r` | 1.1 | 1.1 | |
| SQLite, per transaction | 17.2 | 16.2 | Nine are lock calls |
| `dd oflag=dsync`, per write | 2 | 1.02 | |

For the first six, each commit is a call that must be durable and visible when it returns. No registration or release has a commit of its own. So only a faster commit helps them.

## Options

| Option | Result |
| --- | --- |
| Skip a `chmod` or `chown` to the present values within 10 ms of the creator's last change | `tar x` fell to 3.3 and `rsync` to 5.3. Removed, because another mount that calls `stat` before and after sees the same change time, which `ChmodAndChownToTheCurrentValuesAdvanceTheChangeTime` forbids. 51c139b0 had removed an earlier version for the same reason. bbcc5177 has this one |
| Buffer `fchmod`, `fchown` and `futimens` until `close`, under an exclusive registration | Would give `tar x` and `cp -a` two commits. Not built: a host's crash would undo calls that have returned |
| Release the registration in the background after `close` | A crash would then mark a closed, complete file as abandoned |
| Keep the registration at every `fsync` | Adds a commit to `write`, `fsync`, `close` |
| Keep it after two releases that were each followed by a write within a second | Chosen. A crash up to a second after such a writer's `fsync` now marks its open file |

## Unidentified writes

Such a write at the end of a file may be an `RWF_APPEND`, so it compared the file's size first. Without a grant, that query is a round trip.
The commit of a block repeats the check for all of its writes, so now only the first write of a block queries. A write that runs into bytes which another client has stored during that second
then fails its block at the commit, as it already did if the other client came second.

20,000 writes of 4 KiB, with the daemon in its own PID namespace. Two alternating runs on a loaded machine.

| Condition | Queries before | After | Seconds before | After |
| --- | --- | --- | --- | --- |
| Alone | 145, 473 | 8, 8 | 1.0, 1.1 | 1.7, 1.1 |
| Another mount keeps reading the attributes, and its queries count | 17,796, 16,881 | 216, 403 | 4.9, 4.5 | 1.1, 1.4 |
| Leases off | 20,040, 20,031 | 43, 44 | 6.1, 3.7 | 1.4, 1.8 |

## Beside GlusterFS

`scripts/bench_tools.sh` on 210 files, three alternating runs at a load average of 60 to 75. Each cell is the range of GlusterFS's time divided by ours. CephFS was not run.

| `tar x` | `cp -a` | `rsync -a` | `git clone` | `rm -r` | `ls -lR` | `du` | `git status` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1.2 to 1.4 | 1.6 to 1.8 | 1.4 to 1.5 | 1.6 to 1.9 | 1.3 to 1.7 | 0.6 to 1.1 | 2.8 to 3.3 | 4.0 to 10.9 |

No tool that writes reaches the target of 2.
