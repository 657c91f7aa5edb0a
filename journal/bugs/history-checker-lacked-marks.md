# The history checker did not know that a failed change refuses a publication

**Found by** the simulator (`coding` 64000182 and `library` 64000890 at 3b6a7f38).

**Symptom.** The rename of a directory gave `kWriteLost` in one seed and `kWriterRevoked` in the other. The model permitted neither.

**Cause.** The checker. Both results are [promised](../../docs/writers.md#failure-marks). In the first seed, an append of a file below that directory had failed with an unknown outcome.
In the second, the first change of the same client's `File` had waited 3.8 s while another client truncated the file to zero.

**Fix.** The checker accepts such an error only under all of these conditions.

| Condition | Detail |
| --- | --- |
| A change through a `File` has failed | An append with an unknown outcome, an expired lock or a revocation. For a rename by the same client, any revoked change. A revocation must itself have its cause in the history |
| The error fits | `kWriteLost`, or for the same client the error of that change |
| No truncation to zero or link of the file lies between the two calls | For the same client, only its own truncation counts |
| The call publishes that file | In the model's state at the call's position, the file is the operand or is below it. `kWriteLost` from a link needs a file that can be linked |

It does not know that another client's rename ends a failure mark, because a rename's record does not name its file.
If another error applies too, as for a cyclic move, it accepts either, as it does for every call: a client checks its own record before it sends the request. It does not require the refusal, which the `writers` workload checks.

**Tests.** `FailedChangesTest`. Both seeds pass with an unchanged trace hash.
