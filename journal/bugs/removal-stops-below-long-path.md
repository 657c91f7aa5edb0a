# `fs rm --recursive` stopped below a path of 64 KiB

**Found by** a tester, a model.

**Cause.** Before each page of removals, the tool resolves its directory's path to detect a move. Servers refuse a longer path.

**Fix.** It confirms the last names by parent links and lookups, until the rest is short enough.

**Test.** `RemovalReachesBelowTheLongestPathThatServersResolve`.
