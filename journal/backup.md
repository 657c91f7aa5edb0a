# Snapshot diff and backup

## Problem

A consistent backup needed every server stopped, and a live `rsync` omitted a renamed directory without an error. `rsync` from a snapshot is consistent, but walks the whole tree:
at 6,500 entries a second, 2 billion files take days. Without `--checksum` it also skips a changed file of equal size and time.

## The diff

The epochs between two snapshots already have a cell for every changed object. Each partition lists those object numbers. The client reads the objects in both snapshots, and resolves their paths by parent links, one level per round.

| Option | Assessment |
| --- | --- |
| Compare two walks | Its time follows the tree. The tests use it as their oracle |
| Compare the preserved directory entries | Not built. It finds names, but no change of content, and a second source would have to agree with it |
| Recursive change times in directories, as in CephFS | Not built. Each write would change every ancestor |
| **Changed objects, with their links** | One record has an object's attributes, names and extended attributes, so a hard link or a move needs no search |

The price is that a diff of one project reads the changed objects of all projects. It drops the files outside its tree after each page, so only their directories stay in memory.
A subtree that enters or leaves the tree has no changed cells, and is listed. A partition that only one snapshot has is scanned.

## The copy

| Option | Assessment |
| --- | --- |
| Batches of `rsync --files-from` on `.snapshots` | The first design, tried in a prototype. Without `-I` it skipped a changed file of equal size and time. It split a hard link unless all names were in one batch, and `--delete-missing-args` failed below a removed directory. By reading, it also loses the ACLs of a mount that does not show them |
| restic or rclone on a list of changes | A restic snapshot from a list has only the listed files. Run them on the copy instead |
| **Read with the client library, write with system calls** | No upcall per entry, and no second program. The mount only names the source |

Moves are the hard part: two directories can swap names, or a parent can move into its child. So a run first takes every removed or moved name out of the copy, deepest first, and then attaches the new names, shallowest first.
In each of the two phases, the presence of a path says whether its step is done. Only the phase is recorded, and no log of steps.

| Question | Answer |
| --- | --- |
| Is an existing file complete after a power loss? | It is synced before it gets its name and its time. So a repeated phase keeps a file whose size and time match, unless the old version had both too |
| Where are unfinished files? | In their own directory. In one staging directory, a second TetherFS cluster would store all files in one partition |
| What if one entry always fails, such as an attribute that the target cannot store? | A run that stayed unfinished would block all later backups. It finishes with status 1, and the next run compares everything |
| What if the source is replaced by an empty directory, as before a restore? | A nightly run would empty the copy. The state has the source's object id, and a run refuses another |

The first version also took out the names of replaced files. Jobs publish by rename, so a run that lost its cluster had deleted 200 of 200 results before it had copied one.

| Option | Assessment |
| --- | --- |
| Copy all new content to `staging` first | Not built. A lost cluster would leave one exact snapshot. But the target needs room for all changes before any removal frees some, and a kill during the renames still leaves paths missing |
| **Rename a new file over the old one, and link a replaced directory into `previous` first** | Files need no extra space. The cost is a walk of each replaced directory, its space until the run ends, and one more sync per run |

`backup verify` does not use the diff, because ZFS's `hole_birth` bug corrupted incremental streams silently. The same walk makes the first copy, and repairs one whose base is lost.

## Evidence

A script made random changes of 18 kinds, killed 0 to 2 runs at random times, and compared the copy with the live tree after the next run. All 124 rounds were equal, 38 of them with a second cluster as the target.
36 of the kills left the `detachment` or `update` phase. No test cuts the target's power.

The workload `snapshots` compares diffs with two walks under faults: 524 diffs in 60 seeds were equal. With the last epoch omitted from the scan, 4 of 4 seeds failed.
That workload moves no tree into or out of the compared one. `DiffEqualsTwoWalksForAnyPairAndPathAlsoAfterDeletions` does, and fails if such a tree is not listed.

## Speed

`scripts/bench_trees.sh ... diff` on an otherwise idle machine of 32 cores, with three servers and warm caches. Each figure is the whole command, for 1,000 changes to random files, in three rounds.

| Preloaded files | `snapshot diff`, s | Incremental backup, s | First backup, s |
| --- | --- | --- | --- |
| 73,000 (about 100,000 entries) | 0.104, 0.115, 0.094 | 0.31, 0.32, 0.44 | 8.3 |
| 365,000 | 0.115, 0.116, 0.095 | 0.40, 0.32, 0.36 | 37 |
| 7,300,000 (over 8 million entries) | 0.152, 0.150, 0.136 | Not measured | Not measured |

The diff takes 1.4 times as long in the largest tree as in the smallest.
