# Blocked listings stalled their client's other calls

Found by an independent tester (a model).

**Symptom.** While 500 listings waited for an intent of an unavailable partition, their client made one create a second in a
healthy directory.

**Cause.** Each listing counts as 256 KiB, and the server stopped reading the connection at 32 MiB.

**Fix.** If no bulk query of a connection succeeds for 200 ms, their bytes stop pausing it. Further bulk queries get
`kOverloaded`, so their number stays bounded.

That alone left the client with 5 listings of a healthy directory in 10 s, as a second tester found. So an object with fewer than
4 bulk queries in progress may exceed the limit, up to twice its size. The success of such a query does not restart the 200 ms.
The same client then made about 740 listings, and another client 1,700 to 2,000.

**Tests.** `BlockedBulkQueryTest`.

**Cost.** Other calls can still pause for 200 ms. Blocked queries of 32 or more further objects can fill the second 32 MiB too.
Each bulk query updates a hash map (not measured).
