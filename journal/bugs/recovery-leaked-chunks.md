# A forced recovery left chunks without a file

An independent tester (a model) found that a recovery of a partition leaks the chunks of the files that it loses. A recovery of a chunk group can also list stripes again whose files and fragments are gone, and the
cluster then stayed degraded. A leader asked the owners only about unconfirmed chunks.

After `configure --fragment-collection on`, each leader now asks about every confirmed chunk once, and logs that it has. It does not do so earlier, because a recovery that is repeated with a better log
needs those chunks. A new leader starts an unfinished pass again. It needs feature version 6.

Test: `PartialRestoreTest.ChunksOfLostFilesAreFreedOnceTheRecoveryIsFinal`.
