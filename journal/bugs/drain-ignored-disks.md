# `drain` ignored missing disks

Independent testers (models) got "can be stopped" from `drain`, after which reads of coded files timed out, or writes did. The check knew only unreachable servers and lagging logs. It ignored a disk
of another failure domain that had been missing for under a minute, and a replica whose server had no disk for new chunks.

Both now refuse the drain. The command also waits while the server is the only replica with every chunk of a group. With erasure coding, a missing disk blocks the drains of other domains until
it is mounted or `disk fail` is run, even after its fragments are rebuilt.

Tests: `RedundancyTest.DrainCountsAMissingDiskOfAnotherDomain`, `RedundancyTest.DrainKeepsAMajorityThatCanStoreChunks`.
