# Contradictions between documents

An independent reader (a model) found these. In each case one page stated a rule and another its exception. The general statement now
links to the exception.

| Subject | What holds |
| --- | --- |
| Reuse of ids, and handles after a forced recovery | Only a [rollback](rollback-identifiers.md) of acknowledged changes can repeat an id |
| Reads on a cut-off server | It answers during its lease, when no successor can have changed anything, and serves immutable chunks |
| `mark-old` | Always required. Detection by peers is a second defense |
| `ESTALE` after remote moves, and results that depend on timeouts | The mount has the limits that docs/posix.md lists |
| Slow listers | Speed matters only if the client cannot spill. Snapshots have no age limit |
| Idle clients | A client renews a hot partition for 4 s after its last use, and is idle only then |
| Reads of a new leader | They wait 111 ms from the old leader's last contact, which is less than the failure detection takes |
| `kUnavailable` | Nothing was applied. Buffered writes and unlocks remain the client's duty |
| Nameless objects | Handles are stale at once. Two calls that complete an earlier lookup accept an orphan |
| Removed servers | One starts only while it has chunk files to return |
| Replicas, roles and chunk versions | 1 to 5 replicas; a server key includes all roles; a newer chunk file is not interpreted |
