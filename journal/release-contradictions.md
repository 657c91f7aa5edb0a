# Contradictions between the documents of release 0.2.0

An independent reader (a model) found 18. Each was compared with the code of 0.3.0. No promise was weakened: where the stronger statement is still false, the case is a
[known issue](../docs/known-issues.md) with an expected-failure test.

| | The statements | Outcome |
| --- | --- | --- |
| 1 | An expired lock fails every mutation of the client, or only calls on its file | Every mutation. `client.h` was outdated |
| 2 | A rename stores every client's writes, or only its own. `accept` ends a loss, or only a truncation does | Every client's, and `accept` does. `client.h` was outdated |
| 3 | Locks expire without a renewal, or only once another client needs them | The latter, within the two bounds of locks.md. `client.h` was outdated |
| 4 | `trusted.` attributes work, or only `user.` ones | They work. `client.h` was outdated. `fs import` refuses them with an error, as its page says |
| 5 | An append is visible everywhere when it returns, or not from a cut-off mount | The product was [fixed](bugs/crash-loses-returned-appends.md) |
| 6 | An outage alone loses nothing, or a wait of 3 s revokes a descriptor | [Fences](writer-fences.md) replaced that timer, and [another loss](bugs/released-lock-loses-write.md) was fixed. The first change of a C++ `File` still has the timer, which fails that call |
| 7 | Racing renames succeed, or may give `ESTALE` and `ENOENT` | They succeed in the daemon's PID namespace, which the promise assumes. There, `ESTALE` only replaces another error |
| 8 | A handle is stale only without a name, or also for an overwritten program and a ninth inode | Still false, and now listed. The alternatives are a program that [runs another's bytes](bugs/running-program-overwritten.md), and [inodes without a bound](limit-names.md) |
| 9 | A deleted file's handle is stale at once, or works in a removed sealed tree | Still false, and now listed. Only the top loses its name. To see that, each use of a sealed handle would need the partitions of its ancestors, and handles promise to need no path |
| 10 | Sealed trees never change, or are removed and can lose seals | No sealed object changes. A removal changes only the parent, and a forced recovery is outside every promise's assumptions |
| 11 | Ids are never used again, or can repeat | They repeat only after a rollback that [no server can see](recovery-limits.md), which is listed |
| 12 | An output is never older than its input, or can be | Still false for wrong clocks and buffered writes, which are listed with [proofs](limit-timestamps.md) |
| 13 | Nothing expires during a restore, or the oldest entries are purged. Old handles stay stale, or not with another link | The purge was fixed. A file with another link was never deleted, so its handle was never stale |
| 14 | Going back needs only the pin, or is barred after a forced recovery | The bar concerns the release before 0.2.0. A pinned cluster of this release was restored from a backup and recovered. 34beb6b2 then started on it, listed its files, stored another and passed `fsck`. A client that is upgraded first works; the changelog's order avoids its restrictions |
| 15 | A requeued job accepts its own file, or only an operator does | Its owner may. guarantees.md says so |
| 16 | A timeout means that nothing was applied, or a sync's writes stay buffered | Both: the `write` was accepted earlier, and a failed sync does not undo it. python.md lacked that. Returning `EINPROGRESS` would break programs that repeat a sync after `ETIMEDOUT`, as `tetherfs.h` permits |
| 17 | A removed server's directory is to be deleted, or it starts and returns chunks | The error that advises the deletion appears only once the server has no chunk file left |
| 18 | One failure was listed twice | It was [fixed](bugs/deleted-handle-own-descriptor.md), and both entries are gone |
