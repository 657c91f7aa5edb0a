# One stalled data directory blocked coded files

An independent tester (a model) froze the data directory of one server. Reads of its fragments timed out, as did reads that needed its catalog, and no group of that server deleted a fragment.
The server reported its data directory as online, refused only reads of replicas, and never became lost.

It now reports the stall to the leaders, and refuses fragment requests for that directory and reads whose catalog rows are not cached. After `lost_server_seconds` it becomes lost, so a long stall
costs a rebuild.

A read that was already waiting for the disk still waited until its timeout. The test of this fix showed that once an unrelated change had shifted its timing. Such a read now fails as soon as the stall is detected, as on a data disk, and the client
tries another server. That costs a timer per read.

Tests: `StalledDataDirectoryIsBypassedAndThenReplaced` and `ReadThatFindsAStalledDataDirectoryContinuesOnAnotherServer`.
