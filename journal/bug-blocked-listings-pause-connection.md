# Blocked listings stalled their client's other calls

Found by an independent tester (a model).

**Symptom.** While 500 listings waited for an intent of an unavailable partition, their client made one create a second in a
healthy directory.

**Cause.** Each listing counts as 256 KiB, and the server stopped reading the connection at 32 MiB.

**Fix.** If no bulk query of a connection succeeds for 200 ms, their bytes stop pausing it. Further bulk queries get
`kOverloaded`, so their number stays bounded.

**Tests.** `BlockedBulkQueryTest`.

**Cost.** Other calls can still pause for 200 ms, and the client's listings of healthy directories compete with the blocked
ones.
