# A mount's large transfers blocked once its configured servers were gone

Found by an independent tester (a model).

**Symptom.** Names and small files worked, and transfers from 256 KiB on never finished.

**Cause.** Each transfer thread loaded its own cluster map at its first use, from the servers in `client.toml` only.

**Fix.** Each transfer carries the main session's map.

**Test.** `MountClientTest.LargeTransfersContinueWithoutTheConfiguredServers`.

**Cost.** None.
