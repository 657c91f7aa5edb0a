# Files removed soon after their tree entered a project were not kept

An independent tester (a model) moved a tree from a scratch project into one with a trash, and removed 200 of its files within a second. The restore brought back 20, with exit status 0. A removal takes the project
that its directory has stored, which is the old one until the retag arrives.

| Option | Verdict |
| --- | --- |
| Refuse the move with `EXDEV` | It ends atomic publication from a scratch project, and does not cover `project create` |
| Walk to the root in every removal | Each removal would need the partitions of all its ancestors |
| Tell all partitions before the move commits | Each such move would need all partitions |
| Correct the entry afterwards | Chosen |

Each removal now also writes an unverified removal, if any project keeps trash. The control group tells each leader whether a retag may have been running anywhere. If not, the leader drops those records after
about 5 s. Otherwise it reads the ancestors of their directories, and adds or moves the entries. A directory stores when it last changed its project, so an earlier removal stays where it was.
A listing and the collection of an orphan first finish the records that precede them. A removed sealed tree passes its project down, because no retag enters it.

The cost is one more cell per removal, a log entry per 256 removals, and a query per directory and ancestor of another partition during and for 30 s after a retag or a failover. It needs feature version 6.

The first fix took every rename that changed a directory's stored project for a move between projects. A reviewer (a model) lost entries by renaming a directory that the retag had not reached.
A removal also kept the outdated project if its directory moved again before the check.
So a directory now remembers the parents, and the projects whose root it was, before its last 32 changes, with their times. The check follows the ancestors of the removal's time.
That costs 24 bytes per move of a directory to another parent, only if a project keeps trash.

A removal still keeps the outdated project if one ancestor moves 32 more times before the check, which takes about a second. A longer history needs to know when no partition has an older unverified removal.

Tests: `MovedTreeTrashTest`, `RemovalBeforeASecondMoveTest`, `UsageAggregatorTest.ProjectsAreCurrentOnlyLongAfterARetagOrALateReport`.
