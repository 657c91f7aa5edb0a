# Ordering directory renames: mark, then validate

## Problem

Moving A under B and B under A are each legal, and together detach a cycle. The two renames can have
different home partitions and share no directory entry, so no log orders them. The requirement is
2,000 such renames in flight without a cycle, a deadlock or starvation.

## Options

| Option | Why not |
| --- | --- |
| One lock per file system, as Linux does (`s_vfs_rename_mutex`, in `Documentation/filesystems/directory-locking.rst`) | Held across at least two consensus rounds. At 1 ms a round that is 500 renames/s for the whole cluster, and its holder's failure stalls everyone |
| One Raft group that holds all directories | Bounds every mkdir and directory rename by one event loop |
| Shared locks on every ancestor of the destination | A log entry to lock and another to unlock in each partition on the chain. The root's partition takes part in every move |
| Mark the moved directory, then only read the ancestors | Chosen |

The figures are arithmetic; only the last option was built.

## Choice

The intent on the moved directory's link is durable before the first ancestor is read, and a read
treats a pending link as a conflict. Of the renames that would form a cycle, the last to mark sees
all the others, pending or final. Ancestors cost a read barrier and no log entry, and one request
returns the whole run of ancestors within a partition.

Details that are easy to get wrong:

- The mark is needed even when the directory is in the home partition. `run_prepared_step` exists
  for that case.
- Finding the moved directory on the chain does not prove `EINVAL`, since the links were read at
  different instants. A refusal needs a second collection that agrees. A success does not.
- Such a chain can also loop without passing the moved directory, or end at a removed ancestor. Both
  restart the attempt.
- Two renames that each mark and then read the other's mark would wait forever. The younger restarts
  (wait-die) and keeps its age, so the oldest always finishes.

`RingOfConcurrentMovesLeavesExactlyOneRefused` runs a ring of 12, and the simulator's planted bug
`kNoAncestorValidation` shows that the checker notices when the validation is missing.
