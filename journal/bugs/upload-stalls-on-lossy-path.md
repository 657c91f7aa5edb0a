# Packet loss stalled uploads for 30 s

Found by an independent tester (a model). No release has it.

**Symptom.** With 20% loss between a mount and one of three servers, writing and syncing 16 MiB often took 30 s.

**Cause.** An [attempted fix for slow links](uploads-on-slow-link.md) extended the silence timeout of every slow upload, so
the client stayed on the lossy path until the attempt timed out.

**Failed attempt.** The extension applied only from an interrupted upload until a server stored one within 4 s. That repaired one
lossy path. With 18% loss on the paths to two of three servers, the retry at the second got the extension. A `write` of 16 MiB then gave
`kUnavailable` in 3 of a tester's 3 runs.

**Fix.** All of the changes for slow links are undone. One connection's progress does not distinguish a slow uplink from a lossy
path, and packet loss matters more than a link of 1 Mbit/s.

**Test.** `UploadSwitchesServersAtTheFirstStallOfOnePath`, `UploadSwitchesServersAtTheFirstStallOfEachOfTwoPaths`.

**Cost.** Uploads stall at 2 Mbit/s and never finish at 1 Mbit/s, as before the attempt.
