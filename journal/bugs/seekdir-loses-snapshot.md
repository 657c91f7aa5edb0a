# `seekdir` left its snapshot

Found by an independent tester (a model).

**Symptom.** A backward seek in a small directory gave `EIO` after one change. A seek to the position after `.` showed
newer entries.

**Cause.** Servers keep no history of small directories, and a resumed reader had fetched only the later entries. The
mount took the position after `.` for a rewind.

**Fix.** A reader's first request starts at the first entry, and it keeps a small directory whole. The mount keeps `.`
and `..`.

**Test.** `BackwardSeekInASmallDirectoryKeepsTheSnapshot`, `SeekToThePositionAfterDotKeepsTheSnapshot`.

**Cost.** One more request for a resumed listing, and a copy of up to 2,048 entries per open listing.
