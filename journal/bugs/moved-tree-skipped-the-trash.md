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

If one ancestor moves 32 more times before the check, the project is in doubt. The entry then goes to the first of these that keeps trash: the stored project, that of the oldest remembered links, and the current one.
That can show a removed file to the keys of a project which its directory entered only afterwards. A project that the directory has never been in is no candidate, for that reason.

The removal still misses the trash if the directory left its project in a forgotten move, and is in none that keeps trash. An exact history needs to know when no partition has an older unverified removal, and would grow without a bound while one is down.

Tests: `MovedTreeTrashTest`, `RemovalBeforeASecondMoveTest`, `ForgottenLinkTrashTest`, `KnownIssueForgottenLinkTest`, `UsageAggregatorTest.ProjectsAreCurrentOnlyLongAfterARetagOrALateReport`.
