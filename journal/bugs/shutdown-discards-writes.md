# A mount's shutdown discarded its writes after 30 s

A documented limit, which a reviewer (a model) listed as a bug.

**Symptom.** During an outage of over 30 s, an unmount or SIGTERM ended the daemon with status 1, and its buffered writes were lost.

**Cause.** Each wait of the shutdown had a timeout, and so had the recovery of a successor that was told to stop.

**Fix.** The daemon waits for its buffers without a timeout. After 30 s it logs that, and only a signal from then on discards them. An earlier one
does not, because systemd sends SIGTERM right after an unmount. The wait for the pages of processes that still run keeps its timeout, and their `msync` or `close` fails.

**Cost.** In an outage, a daemon with unstored writes outlives its mount.

**Test.** `MountShutdownOutageTest`.
