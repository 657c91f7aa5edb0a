# Recovery by history ids instead of clocks

## Problem

A forced recovery gave its group a term, and its map a version, that followed from the file system's age. Logs and maps were then ranked by
those numbers. A clock that had been ahead made a discarded log outrank an intact one, and two restores of one backup got numbers that
said nothing about their relation. The README had eight rows for the effects: lost data, repeated ids, replicas that stayed diverged, groups
of two that stopped, and mounts that hung.

## Options

They were compared by reasoning, and the last was built.

| Option | Finding |
| --- | --- |
| More records of the highest counters in `server.backup` | This was the previous direction. Each record covered one more case, and none covers a restore of that file |
| A counter of recoveries | Two restores of one backup get the same number |
| A separate history id in each entry, vote and comparison | It changes the log format and every comparison in Raft |
| A random id that is also the history's first term and map version, with the chain in the map | Raft's comparisons stay. They are valid along a chain, and servers of siblings never reach them. Chosen |

An id exceeds every known counter by 2^43, which no history reaches: the term floor is limited to 2^40 ms, whatever a clock shows. A child thus
outranks its parent's unknown suffix. 48 random bits separate siblings, and leave room for about 16,000 recoveries below the highest term.

The control group commits the new map before any other group uses the id. A log can therefore have no id that its server's map lacks, and one
check of each batch's `history_id` covers all groups.

Siblings are not ranked. Choosing the later one would need a clock, and choosing the higher id would be random. A restored minority follows the
control group that serves, and otherwise `force-recovery --history` is required.

## What the simulator found

In 2 of its first 60 seeds, one restored disk stopped all groups of three. The disk remembered boots of its peers from a discarded history, whose
clock had been ahead. It reported both intact servers as rolled back, and they restarted in recovery. A report now counts only from the
receiver's history or a descendant, and an old disk forgets those records when its history changes. Dropping them at every restore would
have lost real evidence of a peer's unmarked rollback.

## What still reads a clock

An undetected rollback starts no history, because nobody knows of it. The term floor and the map's version still advance with the time
for that case alone. They count from the history id, so a wrong clock cannot take them into another history's range. The epoch of an old disk
also starts from the time. A wrong one can only cause another recovery of that disk, or of its peers if an intact server of a discarded history returns.

## Earlier releases

Their recoveries have no id, and belong to the first history. The old comparisons for them remain, and apply only to recovery terms below 2^43.
Once feature version 5 is active, such a cluster gives itself an id, so that the servers that it had dropped can never overtake it. Two of their
restores of one backup stay indistinguishable until then.

A forced recovery writes its history at any feature version, because a cluster that has lost its control group cannot raise that version. The
command instead refuses while a running server has an earlier release. Serial ranges, which change how commands apply, do wait for version 5.

## Undone renames

If the source's partition loses a replacing rename and the target's keeps it, the replaced file is deleted, and the renamed one has its old parent
link. Completing the rename instead would publish a file whose last writes may be lost too. The repair therefore still removes the
target, and now prints its path. Keeping replaced files for a recovery at an unknown later time would need unbounded space.
