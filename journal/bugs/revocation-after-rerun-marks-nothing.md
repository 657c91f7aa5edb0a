# A job that is revoked after its rerun's truncation can publish that output

**Found by** the simulator: `--workload writers --seed 61000031`, one of 150 fresh seeds. **Open.**

**Symptom.** A library job with a writable cache is connected while a rerun truncates its file, and is cut off and revoked later. Its flush fails, and its `link` then succeeds.

**Cause, by reading.** A failure mark holds the file's truncation version at the revocation, and refuses its session only once that version changes. Here the rerun's truncation came first.

**To try.** Store the truncation version with the registration, and copy it to the mark.
