# `disk fail` accepted the disk with the last copy

Independent testers (models) lost files in three ways, each time with exit status 0 from `disk fail`.

| Steps | Cause |
| --- | --- |
| Replace three working disks of a 4+2 cluster by the manual | The check counted servers that list a failed disk. `disk remove` drops that record long before the fragments are rebuilt |
| The only other copy is on a stalled disk | A replica counted as complete if it knew of no missing chunk |
| The other replicas have recorded the chunks as lost, and are fetching them from this disk | A lost chunk did not count as missing |

`control/redundancy.cpp` now decides from the catalogs. Each leader reports the servers on which its stripes have a fragment that is not online, including fragments whose log entry is
in flight. The controller adds the faults that it has just seen itself, and refuses a report from an older map. Another replica counts only if none of its disks is stalled, and if it lacks
either nothing or exactly the chunks that this server lacks. A digest of the missing ids shows that, so one lost chunk does not make every disk irreplaceable.

The check counts servers per group and not per stripe, so it refuses some failures that would lose nothing. `disk remove` remains for those, and a missing disk is always accepted.

Tests: `RedundancyTest`, `CodedClusterTest.DiskFailCountsTheFragmentsOfRemovedDisks`.
