# A sealed directory's listing ended early, and a sealed file kept an old `st_blocks`

**Found by** an independent tester (a model).

**Symptoms.** After a `seekdir` to the position of an entry that was removed before the seal, `readdir` returned nothing, if the entries filled whole pages. A file that was sealed
directly after a large truncation kept its untrimmed `st_blocks` for an hour.

**Causes.** With `FOPEN_CACHE_DIR`, the kernel asks for an unknown position only if its search ends inside a page. The daemon took attributes for final if their size and link count were.

**Fix.** The kernel caches no listing. A file's attributes get a timeout only while the client has a grant with the same values, and servers grant none before the trimming has ended.

**Cost.** Each listing reaches the daemon.

**Tests.** `ListingContinuesAtThePositionOfARemovedEntry`, `BlocksOfATruncatedFileFallAfterItsSeal`.
