# `status` used the old map directly after `configure`

**Found by** an independent tester (a model), and by a failure of `CodingAfterAForcedRecoveryKeepsTheFilesThatAnotherLogLists` under load.

**Symptom.** `configure --replicas 3 && status --wait` exited with 0 before anything was copied, in 16 of 99 attempts on an overloaded machine.

**Cause.** `configure` returned at the commit. A server reports a map only after it has stored it, and `status` judges the groups by the newest reported map.

**Fix.** Each setting of the map, and `add-server`, waits until a server reports the new map. One server suffices, so a cut-off one does not block the command.
A second tester (a model) found that this failed after 60 s if the config lists only a server with a stalled disk. Another server's report then suffices, because `status` shows the stall
(`ConfigureSucceedsIfTheConfigListsOnlyAServerWithAStalledDisk`).

**Test.** `StatusHasTheMapOfACommandThatHasReturned` delays the store by 1 s. It failed in 4 of 4 runs without the fix. With it, the tester's script had 0 early returns in 24.

**Cost.** One more query of every server for each setting, which waits for the timeout of a silent one. Not measured.
