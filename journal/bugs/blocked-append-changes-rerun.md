# A blocked append changed the output of a rerun

**Symptom.** A job's `O_APPEND` write blocked while its mount was cut off. A rerun on another mount truncated the file, which revoked the job's writer, wrote it and renamed it.
After the outage the old append returned 0 and landed in the published file. So did `ftruncate` and `fallocate` of a job without a registration. A tester (a model) found it.

**Cause.** Those mutations name no registration, and the client checked for a revocation only before it sent them.

**Fix.** Each of them now carries the last change time that the client has seen, and the servers refuse it after a later truncation to zero. The client repeats it if under 3 s have passed,
and otherwise revokes its descriptors, as it already did for a `write`. A registration cannot be revoked for silence within 3 s of that check.

Naming the registration would not have covered an idle job, which has none. The cost is a refused commit and a query for the first such call after another client's truncation.

**Test.** `UnbufferedChangeTest`.
