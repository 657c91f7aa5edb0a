# A `stat` after a remote append discards an io_uring read into a mapping

Found by reading the code, and reproduced on two mounts. Fixed at the third attempt, also for `open` and `fsync`.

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

**Fix.** The daemon has a baseline of each page that a mapping may modify. It now reads those ranges from the servers, and evicts only the pages whose baseline differs. A reader thus gets no old byte, and a
pinned page stays unless another client has changed that very page. In an outage, and for the pages that it has not compared after 2 s, it evicts as before.

**What remains.** It evicts every page before Linux 6.6, once after a takeover or a lost write, and if a root-squashed mount may not read the file. So do a lock, a `read` that finds a growth first, and
[the kernel itself](../limit-pinned-pages.md). A growth evicts the padded last page. The lock could use the same comparison, but the client library takes its eviction as proof that no page remains.

**Tests.** `IoUringReadIntoAMappingSurvivesAStatAfterARemoteAppend`, `IoUringReadIntoAMappingSurvivesAnOpenAfterARemoteAppend`, `OpenShowsTheChangedPagesBetweenUnchangedOnes`, and the expected failure `IoUringReadIntoAMappingIsLostAtALockAfterARemoteAppend`.

**Cost.** Each such call reads every page that has a baseline, for up to 2 s. An independent tester (a model) mapped 128 MiB, and appended a byte on another mount before each call. On a loaded machine, `fstat` then took 363 to 571 ms
and `open` 910 to 1,272 ms, against at most 7 ms before. A limit on the compared bytes would bring the loss back for large mappings.
Comparing only the modified pages would bring it back for a read that pins a clean page between that check and the eviction. The servers do not report the ranges that a version has changed.
`KnownIssuePinnedPageTest.StatAfterARemoteAppendReadsEachUsedPage` counts these reads.
