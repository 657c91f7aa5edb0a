# One wrong clock expired the trash

Independent testers (models) set one clock 10 days ahead, or removed files while it was 10 days behind, with another of three servers down. The entries of that server's partitions expired after a minute.
The collector relied on the correction of the clock, which needs three servers.

A leader now logs a tick after each hold period of its monotonic clock, and an entry stores the count. It expires only when the ticks cover its retention too. Asking the peers was rejected, because it fails
for one server and for a wrong time of removal.

The cost is a log entry per minute in each partition with entries, and an expiry that is later by up to two minutes plus the time without a leader. It needs feature version 6.

Tests: `TrashTest.ClockThatNoMajorityCorrectsExpiresNothing`, `TrashTest.EntryExpiresSoonAfterItsRetention`.
