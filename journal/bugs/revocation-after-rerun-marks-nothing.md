# A job that was revoked after its rerun's truncation could publish that output

**Found by** the simulator: `--workload writers --seed 61000031`, one of 150 fresh seeds.

**Symptom.** A library job with a writable cache was connected while a rerun truncated its file, and was cut off and revoked later. Its flush failed, and its `link` then succeeded.

**Cause.** A failure mark held the file's truncation version at the revocation, and refused its session only once that version changed. Here the rerun's truncation came first.

**Fix.** A fence stores the version at its acquisition, or at its holder's own truncation. A revocation copies that to the mark, unless the file has been published since.
The cost: the mount of a logger that is revoked after a `copytruncate` renames no directory above that log until it is accepted or renamed elsewhere.

**Tests.** `JobThatIsRevokedAfterTheTruncationDoesNotPublishTheRerun`, and the model's variant `MARK_IGNORES_EARLIER_TRUNCATION`.
