# Under faults, the simulator's mount checker accepted every error

Found by a reviewer (a model).

**Symptom.** From the first fault on, no error failed a seed, even after the faults had ended. A file with one change that was never reported as stored had no further result checked.
That discarded a suspect result in 8 of 120 seeds.

**Fix.**

| Result | Accepted only if |
| --- | --- |
| `kWriterRevoked` | That host was paused or cut off for 10 s |
| `kLockLost` | That host held or awaited a lock for a lease period |
| `kOutcomeUnknown` | The scenario has lasted as long as the seed's session timeout |
| `kFileAbandoned`, `kWriteLost` | The call is a `rename` or `link`, and a host was killed or revoked, or has reported a loss |
| Any other error | Never |
| A byte or size that the stored changes do not explain | A change that no call reported as stored explains it. Every other byte keeps its candidates |

The final reads of all hosts must agree, and may not fail for an earlier cause. Two more scenarios then run on the same mounts, under the rules without faults.

**What it finds.** With the planted bug `no-stored-reply`, 26 of the first 60 seeds fail instead of 4. The old checker accepted `EEXIST` from a repeated `mkdir` and `ENOENT` from a repeated `rename`.

Of 2,400 seeds, four failed. One was [a lost write](released-lock-loses-write.md). In two, a mapped store lay beyond a lost extension, which the checker now models. In the fourth, a rule from before
required a revoked writer's own mount to publish the rerun, which [failure marks](../../docs/writers.md#failure-marks) forbid.

**What stays unchecked.** After a lost change of the size, an append, a store or a `fallocate` has no known offset, so any byte from the lost range on is accepted.

**Tests.** `simulation.fixed_seeds`, and `simulation.mounts_detect_no-stored-reply`.
