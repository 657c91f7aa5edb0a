# `scrub` could report an old rebuild, and omit that server

**Found by** an independent tester (a model), by reading. Not reproduced on a cluster.

**Cause.** The command took a rebuild for its own if the recorded index was at least that of its scrub entry. A replica with a diverged log records
its commit index, which belongs to a discarded history and can be far higher.

**Fix.** The group's count of rebuilds must also have risen since the command started.

**Test.** `RebuiltServerTest`, of that rule alone. **Cost.** None.
