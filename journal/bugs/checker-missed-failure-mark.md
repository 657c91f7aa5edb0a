# The mount checker rejected the failure mark of a lost write

**Found by** the simulator: `mounts` seed 69000661 at 94dbefcb. It was a defect of the checker. The product is unchanged.

**Symptom.** The checker reported that the rename of a complete output's directory had failed with `kWriteLost`.

**Cause.** The renaming host had been cut off for 8.9 s, with a session timeout of 2 s. Its `close` of a file in that directory reported a write with an unknown outcome, and another host then wrote the file again.
The [failure mark](../../docs/writers.md#failure-marks) of that loss refuses the first host's rename. The checker allowed only for the mark of a revocation, which needs 10 s of silence.
Before 9807132e such a rename gave `kOutcomeUnknown`, which this check does not judge.

**Fix.** The checker also permits the refusal if that host's `close` of the file has failed since its own last truncation of it. The error of that `close` still needs a cause.

**Test.** The seed.
