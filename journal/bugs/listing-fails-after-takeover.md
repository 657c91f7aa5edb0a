# A listing failed after a takeover

Found by an independent tester (a model).

**Symptom.** A slow reader of a directory with over 4,096 entries got `EIO` after a takeover.

**Cause.** The saved state had only the current page. The successor asked for the rest of a version that the servers had discarded.

**Fix.** The first `READDIR` waits for the whole listing and keeps it as one page, which the saved state already has a record for. From then on the listing needs no server, also after `seekdir`, a restart or an outage.
The library's reader likewise returns its first page only once it has fetched all that fit in its memory. It can therefore start again if [a restarted server](listing-lost-at-restart.md) has lost the version.

**Still open.** A mount keeps 128 MiB of such pages, about 1.7 million names of 20 bytes. The rest of a listing is fetched ahead as before, and a successor lacks it. The saved state is memory, so it needs some bound.
Passing the temporary files to the reaper would lift it, and was not built.

**Tests.** `TakeoverListingTest`, `StartsAgainIfTheVersionIsLostBeforeTheFirstPageIsReturned`, and the expected failure `FailsIfOpenListingsExceedTheSavedMemory`.
`MountSpillDirectoryTest` opens 260 instead of 200 listings, so that it still exceeds the daemon's memory.

**Cost.** The first entry waits for the last. The daemon can use 128 MiB more, and about as much saved state.
