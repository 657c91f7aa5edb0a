# A waiting rename releases the kernel's locks

## The problem

A rename waited 12.4 s for a stopped writer, and so did 40 unrelated jobs on its mount, and `ls` of its target directory. The kernel holds both parents' locks during a `RENAME`, and the mount's rename mutex if they differ.

## Options

| Option | Result |
| --- | --- |
| One superblock per job | Not built. It needs a mount per job |
| Answer `ESTALE`, leave the mutation running, and give its result to the retry | Rejected. The retry's own lookups fail once the mutation has been applied |
| Cancel the mutation from the client | Rejected. A successor would read the stored cancellation as an expired lock |
| **The leader refuses after 100 ms** | Chosen. The refusal is a stored reply, so no transmission can succeed later. Servers of 0.3.0 ignore the field, and wait as before |

The mount answers `ESTALE`. In the first `GETATTR` of the kernel's retry, which holds no lock, it runs the same barrier without a mutation. The second `RENAME` then finds the writer flushed, or timed out.

The longest call of each unrelated job, on a host with a load of over 130, in one run each:

| Jobs | Limit of 200 ms | 100 ms | Without a stopped writer |
| --- | --- | --- | --- |
| 4 | 0.14 to 0.35 s, in two runs | 0.05 to 0.07 s | 0.05 to 0.06 s |
| 40, which saturate the rename mutex by themselves | 0.6 to 2.2 s, in three runs | 0.37 to 0.45 s | 0.41 to 0.54 s |

The host's load varied between the first column and the others, so only the last two compare.

A rename that waits for a partition that is down still holds the locks. Its outcome is unknown, so it cannot be refused.

## Who may use the one retry

`rename(2)` and `rmdir(2)` repeat once after `ESTALE` from their operands, with a lookup of every component. The path walk before that has a retry of its own.

| Use | When | If the retry is already used |
| --- | --- | --- |
| `check_path` | The call has used an outdated `..` | The repeated walk waits up to 60 s for the move |
| `OperandTracker` | The directory to remove was replaced | The repetition has an alias, and needs no condition |
| The directory cache | An operand is ambiguous, or a cached source is outdated | The repetition has looked its operands up |
| A blocked rename | The barrier has taken 100 ms | It is sent again without that limit, in the same upcall |
| An `open` | It has found an orphan | `ThreadTracker` accepts the repetition |
| A writable `open`, `truncate` | A [lapse](lapse-guard.md) may have blocked its path walk | `OpenRetries` sees every `ESTALE` of the thread, and leaves only the check of truncations |

Each refusal of an operand prepares the retry for all the others, so their order does not matter. `is_repeated_call` tells whether the retry is used, also to a successor. `MountBlockedRenameTest` combines them, with and without the cache. `BlockedCallTest` combines a lapse with a replaced file, a moved parent and a takeover.
