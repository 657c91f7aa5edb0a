# Registered writers on the servers

## Problem

At 42d504e no server knew for certain who held unstored writes. A client sent a best-effort report, gave up on it after 1 s, and a renamer polled
for the writer's next commit. A report from a crashed host blocked the file for ever, and the only remedies were a truncation or a copy. A cut-off
client could commit old bytes after a rerun. Several rules compared timestamps from different clocks.

[docs/writers.md](../docs/writers.md) describes the result. This file has the choices.

## What the model changed

The protocol was written in SPIN (`specs/writers.pml`) before the code. The design that went in had one kind of callback, no barrier for a
truncation, and a loss report that counted only with the current truncation version. Each rule below is a weakened variant that `make test` runs.

| First design | Violation | Rule now |
| --- | --- | --- |
| A truncation has no barrier | An earlier buffered write lands after it | A truncation runs a barrier |
| Its callbacks include pages | Deadlock: each kernel blocks write-backs during its own truncation | They cover only buffers |
| One round of callbacks per file | The same deadlock, because the truncation queues behind a round with pages | A round for each kind |
| A revoked writer's loss counts only with the current truncation version | A writer that stayed registered across a truncation does not know the version, so its later loss is dropped and the file is published | The loss also counts while its registration or its mark exists |
| A replaced registration gets a new log index | It escapes a barrier that is running | It keeps its index |

Searches: 1 write with 2 faults has 2,521,742 states (19 s), and 2 writes without a fault 5,418,784 (43 s). 2 writes with 1 fault did not finish in
9 minutes on a loaded machine, so it is no test. The model has no second partition. Unit tests cover that part.

## Where the barrier of a rename runs

| Option | Result |
| --- | --- |
| The client flushes, then renames on condition of the object | A round trip for each rename, or a lookup that is stale. Clients of 42d504e would skip it |
| The participant waits inside the prepare | The attempt's other intents are held for up to a minute. They block commits to the replaced file, which a callback may be waiting for |
| The participant refuses, and the coordinator flushes without intents | Chosen. A file without writers costs one more read of a cached record |

A first plan logged only a flag, and made every replica refuse any unflushed file with a registration. A name that is replaced by new files faster than
one commit would then starve a rename. The plan now has the log index at the rename's start, and later registrations do not count.

The verdict goes through the log, so it is stored as the reply and follows the rename's own errors. Replicas of 42d504e would ignore that field.
A participant therefore never demands a flush for state that can exist below feature version 5.

A barrier returns after 1 s and is continued by the retry. Holding the request would let the rename of a killed caller commit a minute later. Starting
again at each retry would never end for a writer whose flush takes over a second.

## Where registrations are stored

| Option | Result |
| --- | --- |
| In the object's record, as reports were | Bounded at 256 writers, and each commit rewrites all of them |
| In one table, all in memory | Memory grows with the marks of dead hosts, at up to 800 bytes each, so a limit per partition would let dead hosts stop all writes |
| Cells in the file's row, and a row of file ids in memory | Chosen. A follower updates the ids from effects, so creates and writes stay [replicated as effects](follower-effects.md) |

Marks of feature version 4 are in records alone. Each partition scans its objects once after the upgrade. Without that, the listing and the barrier of a
directory would miss them.

## Timeouts

Leaders count ticks, as for lock leases, because a paused leader would otherwise revoke every writer when it wakes. A full table of sessions restarts the
timeouts and does not evict: an evicted session would look silent, so a flood of session ids could revoke others.

The first version revoked at once when a barrier met a session that had been silent for 10 s. After an outage of the clients' network the leader is the
same, and a renamer that reconnected a moment before the writer would discard that writer's buffer. A session now gets 2 s from the first conflict. That time
is per session and not per file, so a dead host's further files cost nothing.

## The reboot rule

The design asked for the same machine id and another boot id. Cloned images share `/etc/machine-id`, and two such hosts always differ in their boot ids, so
either could publish the other's partial files. The host name must now match too. A host whose name changes at a reboot needs `declare-dead`.

Not built: publication by everyone when systemd held the dead connection. It needs the takeover of mounts.
