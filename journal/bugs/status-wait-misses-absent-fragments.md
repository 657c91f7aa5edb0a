# `status --wait` returned while a server's fragments were gone

**Found by** an independent tester (a model).

**Symptom.** A server returned with an empty data directory. In 3 of 12 runs, `status --wait` exited with 0 before the rebuild of its fragments had begun, so a script went on to the next server.

**Cause.** A leader learns of a restart at its next poll, and lists the disk a second later. Until then it reports no missing fragment.

**Fix.** Each leader reports the inventory id under which it last listed each server, and each server reports its current one. `--wait` also waits until they are equal.

A plain `status` does not compare them. A new leader lists every disk, so each change of leadership would make an intact cluster `degraded`.

**Cost.** With erasure coding, `--wait` takes a second or the time of a listing longer after a restart or an election. The status of a chunk group's leader has 14 bytes more per server.

**Test.** `HealthAwaitsTheListingOfARestartedServer`.
