# `fsck` did not name a cycle that is reachable from the root

Found by an independent tester (a model), whose `rm -rf` met a cycle after a forced recovery.

**Symptom.** With such a cycle planted on real servers, `fsck` exited 1, but with only a `link_mismatch`.

**Cause.** The search for cycles keeps one parent per directory, and so finds only cycles that are cut off from the root.

**Fix.** A cycle that can be entered from the root contains a directory with two entries, or the root with one. Each entry of such a
directory is now reported as `aliased_directory`.

**Test.** `FsckDefectTest.FindsACycleThatIsReachableFromTheRoot`.

**Cost.** None for a consistent tree.
