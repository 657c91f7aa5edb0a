# Orphans and locks were lost before their period had passed

Found by an independent tester (a model).

**Symptom.** An open, unlinked file became stale after its mount was paused for 60% of the grace period. Locks had the
same mistake, and could expire after 80% of the lease.

**Cause.** Both periods counted from the last report or renewal, while the promise counts from the last contact. The
black-box test excused any loss after half a period.

**Fix.** Leaders keep orphans for 1.75 periods and locks for 1.1, which also helps released clients. A write under a
lock renews it. Clients report within half a period, at once after an outage, and renew locks 15 times per period. The
black-box test checks the whole period. Counting reads and writes as reports would not have covered an idle descriptor.

**Test.** `ClientOutageTest`.

**Cost.** By default, a deleted file's space and number return after 525 s instead of 300 s, and a dead client's locks
end after about 17 s instead of 16 s. Three times as many renewals.
