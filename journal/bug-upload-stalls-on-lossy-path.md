# Packet loss to one server stalled uploads for 30 s

Found by an independent tester (a model). No release has it.

**Symptom.** With 20% loss between a mount and one of three servers, writing and syncing 16 MiB often took 30 s.

**Cause.** The [fix for slow links](bug-uploads-on-slow-link.md) extended the silence timeout of every slow upload, so
the client stayed on the lossy path until the attempt timed out.

**Fix.** The extension applies only from an interrupted upload until any server stores one within 4 s. The first silence
therefore switches servers.

**Test.** `UploadSwitchesServersAtTheFirstStallOfOnePath`. In four runs of the tester's case, the slowest of 48 files took
6.6 s. Without either fix, the slowest of 24 took 6.9 s.

**Cost.** On a slow link, each transfer thread may lose one more attempt. The three files of the earlier measurement took
102, 119 and 106 s, in one run each.
