# A cluster with 32,768 partitions on one core did not start

**Found by** an independent tester (a model).

**Cause.** Every partition also brings a chunk group, with a directory that is created and synced, and one event loop ran all their elections.
With three servers of one core on a loaded machine, 2,048 partitions served after 4 s, 8,192 after 24 s, and 16,384 not within 60 s.

**Fix.** Formatting refuses more than 8,192 replicas of partitions per core.

**Test.** `ClusterCommandTest.RefusesMorePartitionsThanTheCoresCanRun`.

**Cost.** None.
