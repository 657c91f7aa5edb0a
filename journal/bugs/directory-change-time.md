# A directory gained an entry while its times stayed the same

Found by an independent tester (a model).

**Symptom.** With creates and cross-partition renames into one directory, 37 of 10,682 observed changes of its size kept
the change time.

**Cause.** A read added a pending commit to the applied record. A create that was in the log already was then applied
first, and the commit's later time hid it. The intent locks one entry, but the times depend on the order of the changes
to all entries. For the same reason, a new leader that resolved two commits in another order could lower a time that had
been shown.

**Fix.** A read of a whole directory waits until pending changes of its entries or its link are applied, and no grant
covers such a preview. Lookups, and the attributes of files, still do not wait. This removed the special case for
listings of small directories. A test had asserted that a rename's reply grants the previewed attributes; it now asserts
that only the next `stat` does.

**Test.** `PendingCommitTest.ChangeTimeOfADirectoryRisesWithEachNewEntry`.

**Cost.** A `stat` or listing of a directory within 10 ms of a cross-partition change in it takes one more consensus
round.
