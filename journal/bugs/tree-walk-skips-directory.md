# One entry of another project hid its directory from a walk

**Symptom.** With a project's key, `fs du` and `fs find` reported `permission denied` for a directory that held the root of another project, and skipped its other entries.

**Cause.** `lookup_entries` fails a whole page if the key may not read the attributes of one entry.

**Fix.** After that error the walker lists the page without attributes, and looks up each entry. It reports only those that fail.

**Test.** `KeyScopeTest.TreeWalkSkipsOnlyTheEntriesOfOtherProjects`.
