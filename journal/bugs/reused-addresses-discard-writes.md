# A mount discarded its writes after its servers were reinstalled at the same addresses

**Found by** an independent tester (a model).

**Symptom.** A daemon was paused while each server of its map was removed, and its address added again under a new id. `fsync` then gave `EIO`, and the file was empty.

**Cause.** "The address belongs to another server" counted as a refusal, and a call that every server refuses fails for good, before the map is refreshed.

**Fix.** A router that has a cluster map treats such a server as unavailable, and so refreshes the map and reads its config file again. Without a map the error stays immediate, because the config file is then wrong.

**Test.** `RouterTest.ServersWhoseAddressesWereReusedAreUnavailable`.
