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
| Skip a `chmod` or `chown` to the present values within 10 ms of the creator's last change | `tar x` fell to 3.3 and `rsync` to 5.3. Removed, because another mount that calls `stat` before and after sees the same change time, which `ChmodAndChownToTheCurrentValuesAdvanceTheChangeTime` forbids. The commit "Save the commits of no-op attribute changes and of repeated registrations" has it |
| Buffer `fchmod`, `fchown` and `futimens` until `close`, under an exclusive registration | Would give `tar x` and `cp -a` two commits. Not built: a host's crash would undo calls that have returned |
| Release the registration in the background after `close` | A crash would then mark a closed, complete file as abandoned |
| Keep the registration at every `fsync` | Adds a commit to `write`, `fsync`, `close` |
| Keep it after two releases that were each followed by a write within a second | Chosen. A crash up to a second after such a writer's `fsync` now marks its open file |

## Unidentified writes

Such a write at the end of a file may be an `RWF_APPEND`, so it compared the file's size first. That query was usually a cache hit: 20,000 writes of 4 KiB from another PID namespace sent 4.
Without a grant each is a round trip. The commit of a block repeats the check for all of its writes, so now only the first write of a block queries.
