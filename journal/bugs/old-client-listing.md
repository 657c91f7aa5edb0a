# A mount of release 0.1.0 listed both names of a rename, or neither

Found by an independent tester (a model).

**Symptom.** On upgraded servers, about half of the listings of a directory of 9,000 entries were wrong while a file of
another partition was renamed in it.

**Cause.** A request without `needs_snapshot` was taken to mean that nobody uses the page's version, so the page
included pending commits that its version lacked. Release 0.1.0 does not know that field, and asks for its later pages
at that version.

**Fix.** The shortcut needs the new field `ignores_version`. An absent field now means the safe behavior.

**Test.** `PendingCommitTest.ListingWithoutFlagsShowsOneNameOfARenamedFile`.

**Cost.** Single pages that a client of 41a3df7 reads from a large directory wait for all of its intents. Not measured.
