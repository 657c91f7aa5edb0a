# The outage of one server purged the trash

Independent testers (models) lost the whole trash in two ways.

- A restart of one server, in a cluster that was under half full but had one full disk. A silent server counted as having no space, so the fullest of the others decided.
- With erasure coding at 91% and one server down, the purge freed nothing, because a group deletes no fragment without all its voters. Repacking then filled the disks, and the purge went on to the end.

The fill level is now a lower bound. A silent data disk counts as empty, garbage that awaits repacking as free, and an unknown size or an absent voter of a coded group prevents the measurement.
A step also needs a report of every partition, waits while the level falls, and spares what a restore holds. Nothing is repacked while a voter is absent.

The first fix still dropped the capacity of a failed disk and of a lost server. A reviewer (a model) showed that their repair then filled the other disks, which purged the trash of a half-full cluster.
Both now count as empty until the operator removes them, and during a fault or a move the plain sum over all disks must be over the limit too.

A later tester (a model) purged the trash with three more faults: a corrupt store that had moved to `damaged-1`, the second copies of a disk that was mounted again, and a returning server whose moves a drain postponed.
Listing the signs of a temporary distribution had missed the last one, so the level no longer depends on the distribution wherever data can move. Quarantined files count as free, and a server with surplus files of unknown size prevents the measurement.
The first step also waits while the level falls.

The next reviewer (a model) found two more: both copies of each unfinished move counted, and so did the chunks that a forced recovery retains. It also showed that partitions are not balanced by capacity, so unequal data directories never purged.
Each correction of the level had left another case, so the corrections for faults are deleted. The level is now measured only in a steady cluster: every server and disk is active and answers, nothing moves, and no recovery awaits its confirmation.
Counting the bytes that the catalogs list was rejected, because it misses the overhead of small files and of the stores, and a full disk would never purge.

The cost is that a full cluster can give `ENOSPC` during any fault or move, although it has trash. `trash purge` still works then.

Tests: `FileSystemSpaceTest`, `TrashEvictionTest`, `TrashTest.HoldSuspendsThePurgeForSpace`, `StripeFaultTest.NothingIsRepackedWhileNoFragmentCanBeDeleted`.
