# A `stat` after a remote append discards an io_uring read into a mapping

Found by reading the code, and reproduced on two mounts. Not fixed.

**Symptom.** The read returns its full length, and the mapping keeps old bytes.

**Cause.** After a remote growth, `stat` evicts all pages, also if [a poll](calls-without-upcalls.md) has already raised the size.
The kernel then copies into [the evicted pages](read-into-mapping.md).

**Rejected.** Removing the deferred eviction leaves the same loss when `stat` is the first to see the growth. Removing both gives readers
the old bytes of a rewritten file at its new size.

**Attempt.** Without the deferred eviction of files that have page baselines, the test lost no bytes in its one run. That was undone: the first
loss above remains, and after a poll such a file would show its old bytes at the new size. Both follow from the code.

**A second attempt.** In commit 1273552e the daemon read the caller's submission queues, took the only entry for that byte of the file as the request, and stored the bytes in its buffer as it does for `read`. Both tests then lost nothing.
It was undone, because nothing in a queue shows that an entry is pending. An independent tester (a model) had a second ring reuse its slots during the reads. The daemon then took a finished entry of the first ring for the request, and overwrote
32 of 64 synced blocks of a mapping. Finished entries also made later reads ambiguous, so 7 of 8 inputs with the same descriptor number gave `EIO`.

**Test.** `IoUringReadIntoAMappingIsLostAtAStatAfterARemoteAppend`, an expected failure.
