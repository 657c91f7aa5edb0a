# An unlock corrupted the mapped output of a detached job

Found by an independent tester (a model).

**Symptom.** A job had inherited a log, and read a local `O_DIRECT` file into its mapped output. When another process
released a `flock` on that log, 22 of 448 outputs were corrupt.

**Cause.** The fence infers that such a job may have inherited the lock. The unlock then dropped its pages like those of
any holder.

**Fix.** An inferred holder is fenced after an expiry, but an unlock does not drop its pages.

**Test.** `InferredHolderIsFencedButNotRecorded`.

**Cost.** An unlock does not store that job's modified pages.
