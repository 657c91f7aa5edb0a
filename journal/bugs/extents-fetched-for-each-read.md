# Seeks and random reads fetched extents again and again

**Found by** an independent tester (a model).

**Symptom.** `cp` of a file with 4,000 ranges sent 12,088 requests and moved 18.5 times its data. A SQLite query on a database that SQLite had written sent 19,547 requests.

**Cause.** The client caches the extents of a file only if they fit in one page. Otherwise each seek fetched up to 1,024 extents and used one, and each random read fetched its own. The lock and `O_RDWR` played no part: the same query on a copied database sent 57 requests.

**Fix.** A `File` keeps up to 16 MiB of extent pages in an `ExtentIndex`, and confirms their version with the granted attributes. The copy sends 17 requests, and the query 47. Directly after the load of the database, the query sent 802 in one run; the probable cause is that a file which has just changed gets no grant.

**Test.** `CopyOfASparseFileFetchesEachExtentOnce`, `RandomReadsOfAFragmentedLockedFileShareTheirExtents`, `KeptExtentsDoNotHideTheWriteOfAnotherClient`.
