# One future change time makes outputs older than unrelated inputs

Found by an independent tester (a model).

**Symptom.** A corrected clock jump had left a file with a future change time, and one server was 5 s behind. A client read the file's
attributes as that time came within a minute. For 5 s, outputs were up to 60 s older than the new inputs that their writer had read.

**Cause.** A leader advances its clock to a stored change time that is at most a minute ahead, and stamps new files with it. A server
that is behind ignores that time in a request, because it is over a minute ahead of its own clock.

**Open.** A change that [extended this to listings](listing-does-not-advance-clock.md) is undone. `stat` still triggers it. Two rules were not
tried. A lower limit for stored times would break the guarantee for clocks that differ by more than that limit. Accepting later
times in requests would let a wrong clock spread further.

**Test.** `KnownIssueQueryClockTest.FutureChangeTimeMakesAnOutputOlderThanAnUnrelatedInput`.

A query advances the clock only to its latest change time, so one that is over a minute ahead masks the others (`FutureChangeTimeMasksTheOtherChangeTimesOfAQuery`).
A fix for that was undone with the change for listings.
