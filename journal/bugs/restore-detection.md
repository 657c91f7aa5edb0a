# Restores that were missed, and intact disks that counted as restored

Found by independent testers (models), who also broke the first fix.

## How it showed

| Trigger | Result |
| --- | --- |
| `rsync --checksum` or `restic restore` of a copy from the same run, while no peer with the later state ran | Not detected. An acknowledged file vanished |
| A kill after a sync of over 250 ms in a new log segment, or `chmod` of only the log's files | Every intact disk counted as restored, and the cluster needed a forced recovery |
| `mark-old` on a mount point without its disk | Exit status 0, and the mount hid the mark |
| `tar` over an existing `data/` | The log counted as damaged, and the forced recovery offered only empty logs |

## Cause

The witness differed from its copy only in its modification time, so a tool that compares content skipped it. The remaining test compared
two times of the newest segment, which a slow sync and a `chmod` also separate. After `tar`, the segments that were newer than the backup
made its last one look truncated.

## Fix

The server appends each durable log position to the witness before it acknowledges anything. No duration decides any more.

| A restore | Evidence |
| --- | --- |
| Skips the witness | Its last position is beyond the log's end |
| Truncates it | The blocks beyond its end are freed |
| Writes it in place | The hole at its start is filled |
| Replaces it, or restores an earlier one | Its header names another inode |

| Attempt | Why it failed |
| --- | --- |
| One position at a fixed offset | restic writes in place and truncates only a longer file, so the witness has to grow |
| A witness that only grows | After a power loss it is shorter than its copy, and restic extends it |
| A sync of it each second | The tester's backup was less than a second old. The hole needs no sync |
| No check of the log's times at all | A directory that an earlier release ran last has no positions. It keeps that check, without the tolerance |
| One sync, before the witness's rename | btrfs dropped the blocks beyond the end when it replayed its log |
| The position in a file name (not built) | Every backup of a busy server would report a vanished file |

`mark-old` refuses a directory that no server has used. On an old disk, segments that do not continue the log move to `damaged-segments/`.

One case remains: a copy that equals the witness as a power loss left it. That needs a backup within 100 ms of the kernel's last write-back.

## Tests

`RestoreDetectionTest`, `IntactDiskTest`, `DataDirectoryTest`, `BtrfsPowerLossTest`, `BackupThatIsCopiedOverNewerFilesIsKept`.

## Cost

One unsynced write of 8 bytes per log sync, and a new witness after 8,192 of them. Not measured.
