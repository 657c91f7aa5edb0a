# A restored log could join segments of two histories

**Found by** an independent tester (a model), by reading. Three attempts on a real cluster did not show it.

**Symptom.** A backup that is refreshed without deletions, across a restore, keeps later segments of the discarded history. A restore
could replay them after the segments of the current one.

**Cause.** A segment continued another if it had the next number, and its recorded offset was the end of any frame of that one. Frames
are aligned to 512 bytes, so offsets of two histories can match. The salt does not separate histories that diverge within a segment.

**Fix.** A checkpoint also records the XOR of the previous segment's frame checksums. In a restored directory that must match, and the
offset must be the end of the last frame. Segments of earlier releases have only the offset.

**Tests.** `MixedHistoryTest`.

**Cost.** One XOR per frame. Not measured.
