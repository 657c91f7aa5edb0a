# `chmod` of unrelated files starved `read_file`

Found by an independent tester (a model). No release has it.

**Symptom.** A reader with a round trip of 250 ms read a name that was replaced steadily. With over 10,000 `chmod` calls a second on
other files of the partition, 6 of 6 reads gave `kUnavailable`.

**Cause.** Each attribute change took one of the 4,096 [records of recent changes](read-file-after-rename.md), and
evicted the removal that the reader needed.

**Fix.** An attribute change is recorded only for a file that has a recorded removal. No other record can be part of a chain.

**Test.** `AttributeChangesOfAFileWithoutARecordedRemovalEvictNothing`. In three runs of the tester's case, all 18 reads
succeeded within 11 s.

**Cost.** A hash table of up to 4,096 counts per replica; not measured.
