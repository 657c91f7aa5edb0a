# A write-back that started after an outage overwrote a rerun

Found by an independent tester (a model).

**Symptom.** A job had modified a mapping when its mount was paused or cut off. A rerun truncated, wrote and published the file.
After the outage, the kernel wrote the old stores over it.

**Cause.** Only a write-back that had itself waited 3 s was conditional.

**Fix.** The daemon polls each file that may have modified pages once a second. If no attributes arrive for 3 s, it keeps the last change
time. Each write-back then requires that no truncation to zero follows both that time and the read of its pages. The second time
admits the stores that follow a lock, an `open` or the mount's own truncation. The next successful poll ends the condition. If the file
was truncated, the pages that were read earlier keep it.

An independent tester (a model) found regressions in the first version, whose poll evicted those pages instead.

| Symptom | Fix | Test |
| --- | --- | --- |
| The eviction discarded a direct read into the mapping, and a corrupt file was published | No eviction | `OwnTruncationCausesNoLaterEviction` |
| With 3,000 truncated files, the daemon had 3,253 threads | No eviction: 5 threads | The same |
| A page that was read after the outage, but before the poll, had the old change time, so its stores were refused | It gets the change time in the reply to the read | `StoreToAPageThatIsReadAfterTheTruncationIsStored` |
| A refusal blocked the publication of a rerun that was still empty at the end of the outage | None: it remains without the eviction. See the cost | |

`StoresToPagesThatAreReadAfterTheOutageAreStored` had waited for that eviction, and now opens the file. Without that, the store is refused
(`StoreToAPageFromBeforeATruncationInAnOutageIsRefused`, an expected failure).

| Rejected | Reason |
| --- | --- |
| The condition without an outage | Ranks that each open one output with `O_TRUNC` would get `EIO` |
| A write-back every second, to bound the age of the stores | Each busy mapping would be committed that often, and its stores would wait in an outage |

**Open.** Without an outage, stores that precede a remote truncation are still written after it (`KnownIssueIdleMapperTest`).
The kernel reports no store, so they equal stores that follow it. A condition on every write-back was tried and undone: it refused those stores,
but also the ones of `StoreAfterATruncationWithoutAnOutageIsStored`.

**Test.** `WriteBackThatStartsAfterTheOutageDoesNotOverwriteTheRerun`. The rest of `MountPausedDaemonTest` covers running mappers.

**Cost.** Not measured: one handle per second for each such file, in one batch per partition. A running mapper gets `EIO` if its file is
truncated during an outage, or after the last poll before it, and it has modified a page that was read earlier. The refusal blocks further
renames of the rerun's output, because the stores may have followed the truncation.
