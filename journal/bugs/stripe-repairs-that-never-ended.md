# Repairs and moves of fragments that never ended

An independent tester (a model) found these on real servers.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With 5 replicas in 5 domains, the fragments of a dead domain stayed offline | Only a lost server's fragments were rebuilt, and a server whose replicas have no replacement never becomes lost | Each leader applies `lost_server_seconds` to its own polls |
| A scrub moved one fragment per stripe back to a returned domain | The stripe was not checked after its move | It is checked after each move |
| `disk remove` never ended beside a fragment that could not be rebuilt | Only the last pass visits leaving disks, and it ran only if an earlier pass had skipped a stripe | It always runs while a disk is leaving |
| `disk remove` never ended after the restore of a backup without a code | No leader listed the fragments, so `status` did not name the retained ones | A leader also does so after a forced recovery |
| Deletions freed nothing on a full disk | Conversion took the whole reserve, and repacking needs space for one fragment | Conversion leaves half of the reserve, and at least 16 MiB. It cannot leave all, because it is what frees a disk full of replicas |

Tests: `CodedClusterTest.RestoreOfABackupWithoutACodeReportsTheFragments`, and in `StripeFaultTest`: `FragmentsOfAServerWhoseReplicasHaveNoReplacementAreRebuilt`,
`OneScrubSpreadsTheFragmentsOverAReturnedDomain`, `LostStripeDoesNotKeepOtherFragmentsOnALeavingServer` and `ConversionLeavesHalfOfTheRepairReserve`.
