# A blocked lookup blocked others in a hot partition

Found by an independent tester (a model).

**Symptom.** A lookup of an available path waited 30 s for one of an unavailable path with the same first component.

**Cause.** Calls wait for a query in flight that will cache their item, but that query may ask for further items.

**Fix.** They wait at most a second, which still covers a failover.

**Test.** `BlockedQueryOfAHotPartitionDelaysOthersOnlyBriefly`.

**Cost.** Such a lookup takes 1.0 s. In longer outages, each call sends its own query.
