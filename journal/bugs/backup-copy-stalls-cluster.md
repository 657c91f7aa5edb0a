# A backup that started on other ports blocked its cluster

Found by an independent tester (a model), who wanted one project back.

**Symptom.** 24 of 24 writes to the original cluster blocked while the copies ran, and no log said why. No backup could serve at new addresses.

**Cause.** A copy has the id, the key and the cluster map of its original. It connected to the addresses in that map, and the receivers took its messages for the original's.

**Fix.** Before it contacts any other, a server whose `listen_address` is not its address in the map sends a unique `Hello` to that address. It exits if another process answers.
If nothing answers, it exits only with an empty, old or copied data directory, so that a late network stops no intact server.

| Option | Why not |
| --- | --- |
| Compare the two addresses as text | A copy on another machine has the same `0.0.0.0:PORT` |
| Refuse a peer while a connection to another process with its id is open | It delays the return of a server after a power loss, and misses copies that start while the cluster is stopped for the backup |

`cluster restore` copies a backup under a new file system id, which TLS and the handshake check. The id is only in the identity files and in cluster maps.
The control group's log keeps maps with the old id, which no server adopts, until the forced recovery replaces them. That avoids rewriting logs and stores offline.

**Check.** The [drill](../../docs/restore-drill.md#on-one-machine) was followed beside a running cluster, and all 784 files had their checksums. No restore has run on several machines.

**Remains.** A copy that runs release 0.3.0 makes no check. Nor is the clone of a whole virtual machine refused while its original is down.

**Tests.** `RestoreDrillTest`.
