# Many exclusive unlocks stalled the mount

Found by an independent tester (a model).

**Symptom.** A process exited with exclusive locks on 8,000 files that it had opened with `O_RDWR`. Other calls waited 54 s, or 112 s if the files were mapped.

**Cause.** Each unlock started an eviction of each of its holder's `O_RDWR` files.

**Fix.** An unlock visits only the files that have buffered writes, or pages that were filled since their last eviction. It first waits for the
evictions in progress, so concurrent unlocks share them. The longest call now takes 0.2 s, or 0.4 s with mappings.

**Limit.** The work is still quadratic for files that a holder has mapped through inherited descriptors, because an unlock keeps their pages
(`EachUnlockSyncsEachInheritedMapping`, an expected failure). No fix was tried.

**Test.** `EvictionCountIsLinearInTheLockCount`. `EachUnlockStoresTheMappingAgain` covers a page that is filled again.

**Cost.** Not measured: a counter per page read.
