# A recovery of the control group purged the trash of intact partitions

An independent tester (a model) raised a retention from 0 to 30 days, and then recovered the control group from a log without that change. Partitions that had lost nothing adopted the old retention, and purged their trash.

A recovery now marks each project. Until the next `project set`, its retention is only a lower bound, and a partition keeps a longer one. `project list` shows the recovered value meanwhile.
It needs feature version 6. `--trash-purge-percent` still returns to its recovered value, because no partition stores it.

Test: `PartialRestoreTest.IntactPartitionKeepsARetentionThatTheControlGroupHasLost`.
