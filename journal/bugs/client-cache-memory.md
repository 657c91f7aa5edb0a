# The client's cache and listings exceeded their memory limits

Found by an independent tester (a model).

**Symptom.** A 4 MiB cache grew to 171 MiB. 400 open listings of a cached directory took 2,185 MiB.

**Cause.** A directory's hash table kept its capacity after recalls, uncounted. A cached listing was returned as one
page, which always stays in memory.

**Fix.** The table shrinks, and its capacity counts. Cached listings come in pages.

**Test.** `RecalledEntriesReleaseTheirMemory`, `CachedListingIsReadInPages`.

**Cost.** None. The two cases grow by 0 and 442 MiB.
