# A change failed with `EIO` after `host readmit` had returned

**Found by** repeating a cluster test.

**Cause.** An evicted client asked any server for the cluster map before each change. The command returns once one server has stored the new map, so another could still answer with the old one.

**Fix.** The client asks the control group, for up to 5 s. Letting the command wait for every server failed: it must skip one with a stalled disk, which still answers clients.

**Test.** `HostEvictionTest.ChangeSucceedsAfterAReadmissionThatMostServersHaveNotStored`.
