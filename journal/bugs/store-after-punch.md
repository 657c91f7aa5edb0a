# Stores were lost after part of a page was punched

Found by an independent tester (a model).

**Symptom.** About 250 of 1,000 synced bytes were zeros.

**Cause.** The kernel zeroes a partial page in place. Its baseline kept the old bytes, so a store of the same value was
no change.

**Fix.** `fallocate` evicts the first and last page of the range.

**Test.** `StoreIntoAPunchedPartOfAPageSurvives`.

**Cost.** Not measured: two evictions, if the file has pages.
