# A sync returned 0 for discarded data

Found by two independent testers (models).

**Symptom.** Two processes of one mount mapped a file. A fence refused the stores of the first, but its `msync`, `fsync` and `close` returned 0.

**Cause.** A refusal was hidden from each descriptor that had written and had lost none of its own blocks, so that a
[killed writer](killed-child-discards-writes.md) would not fail running ones. But a sync covers the whole file. The kernel sends each
write-back with the descriptor of the latest mapping, and a database may leave the `fsync` of its writes to another process.

**Fix.** The exemption is removed: a loss fails every open descriptor. The blocks that other descriptors have already buffered are still stored.

A descriptor also ignored a loss that a `write` or `close` had returned before its open, although an exiting process drops that error.
The first `fsync` or `msync` after a loss now fails on any descriptor.

That also failed a download that resumed after a full disk, as an earlier tester's script showed. An `ENOSPC` that `write` has returned is therefore
not repeated on later descriptors, as in `nfs_file_write` (`ResumedWriterSyncsAfterAWriteHasReturnedNoSpace`). It still blocks publication.
At first an append's own `ENOSPC` counted too, as a third tester (a model) found (`RefusedAppendDoesNotHideAnEarlierLossFromFsync`).
The kernel turns the error of a later fragment of one `write` into a short count, which counts as well: the descriptor's next `write`, `fsync` and `close` fail.

**Open.** That tester found two more cases, and no fix was tried. If the writer exits after such a short count, a later descriptor's `fsync` succeeds
(`ShortWriteHidesItsLossFromALaterDescriptor`). If only `close` returned the `ENOSPC`, the `fsync` of a complete rerun that does not truncate fails
(`FsyncOfACompleteRerunRepeatsTheErrorOfAClose`). The second is a regression of this fix: the daemon cannot tell whether a caller checked its `close`.

Another tester (a model) got the second case after a `write` with `O_SYNC`, `O_DSYNC` or `O_DIRECT`, whose flush did not count as
reporting the loss. It does now (`FsyncDoesNotRepeatTheErrorOfASynchronousWrite`).
A file has one failure record, so such an error also acknowledges another writer's earlier loss (`ErrorOfAnotherWriteHidesALossFromALaterDescriptor`).

**Test.** `MsyncReportsARefusedWriteBackOfAnotherDescriptor`, `FsyncOfALaterDescriptorReportsALossThatOnlyCloseHasReturned`. Three tests
expected the exemption, and now expect the error with the same content: `ConflictDiscardsOnlyTheWritesOfTheAbandonedFile`,
`WritesOfAnotherProcessAreStoredWithoutThoseOfAKilledWriter` and `ExpiryDiscardsExactlyTheWritesOfTheHolder`.

**Cost.** After a refusal, the mount's other writers of that file get `EIO` until they open it again. No additional requests.
