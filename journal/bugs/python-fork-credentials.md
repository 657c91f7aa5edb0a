# A forked Python client took the user and umask of the child

Found by an independent tester (a model).

**Symptom.** A client of an unprivileged user acted as root in a worker.

**Cause.** The child opened a new client, which read the current values.

**Fix.** `tetherfs_reopen_client` copies them from the inherited client.

**Test.** `test_forked_child_keeps_the_umask_of_its_client`.
