# Bugs found by the simulator's probes and long runs

Earlier ones are in [simulator.md](../simulator.md). A seed reproduces its bug only at the commit that ran it.

## A chunk file that was never removed

- **Symptom.** In seed 34514 one server kept a chunk file after the whole tree was removed.
- **Cause.** The server's chunk writer was stalled with a write in its queue. The chunk was deleted, and the replica learned that
  from a snapshot. It then listed its files on a reader thread to compare them with the new catalog, and the write came after that.
- **Fix.** A listing first waits for every earlier write, as the removal of a group already did.
- **Why tests missed it.** No fault delayed a write for as long as a deletion and a snapshot take. It appeared in the first 5,000
  seeds with disk stalls.

## The checker refused a lock that was granted twice

This was a defect of the check, not of the product.

- **Symptom.** A false violation: a request was refused while a conflicting `set_lock` was running, a later one was granted, and then
  that `set_lock` succeeded and was not fenced.
- **Cause.** Its first attempt was granted, the reply was lost, the lease and the session expired, and the client sent it again. The
  checker allowed such an attempt only for a call that failed.
- **Fix.** A refusal is also excused by a successful call that it overlaps, but only if a conflicting request succeeded before that call
  returned. Grants and fences are checked as before.
- **Why tests missed it.** It needs a 2 s session timeout and a client that is cut off inside `set_lock`.

## Histories that the checker could not decide

- **Symptom.** With more faults and short timeouts, 1 history in 300 exhausted 20 million steps, and 1 in 25 took over a million.
- **Cause.** With about 150 mutations of unknown outcome, a wrong order could pass a target by applying one from thousands of events
  earlier. And when a choice about one file had to be revised 100 moves later, the search multiplied the alternatives of all other objects.
- **Fix.** Each window now has four searches: with or without *late* operations, and *focused* on the target's objects or not. A verdict
  of violation still needs a search that omitted nothing.

Thousands of steps for five of the hardest histories:

| Searches | 38 | 94 | 191 | 527 | 1001694 |
| --- | --- | --- | --- | --- | --- |
| Unrestricted only | 19,187 | 8,292 | undecided | 4,829 | undecided |
| Plus one without late operations | 4,432 | 10,808 | undecided | 10,267 | 230 |
| Plus a focused one without them | 422 | 13,906 | 269 | 6,903 | 231 |
| Plus a focused one with them | 228 | 164 | 244 | 542 | 232 |

The first version decided lateness once per attempt, at its deepest state, and so excluded an operation from the positions where it
belonged. The second scanned the whole order for each candidate, which saved steps and took minutes. Of the generated histories with
548 unknown outcomes in [history-checker.md](../history-checker.md), 16 of 20 are now decided instead of 10.

## Chunk files of a deleted replica survived a damaged log

- **Symptom.** In seed 2010810 one server kept a chunk file of a group that it no longer hosted.
- **Cause.** The server had stored the map that removed its replica, and lost its log before the files were gone. Only the hard state in
  that log made a restart repeat the deletion.
- **Fix.** Once the control group has confirmed its map, a recovering server removes the files of every chunk group that it does not host.
- **Why tests missed it.** Damaged logs were new in the fault mix, and the window is a few milliseconds. A wiped or restored disk keeps its
  log and its files consistent.

## A write failed with `kLockLost` although no lock was lost

- **Symptom.** In seed 3003966, after all faults had ended, a write failed while another task of the same client released the file's lock.
- **Cause.** The write carried the lease that the client had when it began. After the last unlock the client stopped renewing that lease,
  and it expired before the write committed.
- **Fix.** A write in progress keeps the renewals going. Delaying the unlock instead would have left the writes that begin during it.
- **Why tests missed it.** It needs a write that takes a whole lease period without a fault, here 500 ms, and overlaps an unlock.

## The check required a report about a replica that no longer existed

This was a defect of the check, not of the product. In seed 3033597 a server was rolled back 6 ms before the last move of its removal. Its peers
dropped their links before they heard from it, and it deleted the replica while it still ignored Raft messages. A rollback may now go unreported
only if every replica that lost something has left the cluster map and is deleted without a change of its term, its log or its leader. A review
found one case that the old check caught and this one cannot see: such a replica grants a vote in its stored term just before its deletion.
