# A slow open used the kernel's only retry

**Found by** an independent tester (a model). It was a regression of 773e1f9d, which keeps a blocked `open` away from a rerun's published directory.

**Symptom.** A process called `chdir`, computed for 3.2 s, and opened a relative name for writing while another mount replaced it. 8 of 600 opens gave `ESTALE`.
After an outage of 5 s, 7 to 12 of 12 relative `O_CREAT` opens gave it if another mount had created the name meanwhile.

**Cause.** A writable `open` whose path walk began over 3 s ago gives `ESTALE`, so that the kernel resolves the path again. It does that once.
The daemon guessed the start of the walk from a chain of lookups, so it took that of the `chdir`, and a `CREATE` did not end the chain. The check for replaced files then took the retry for a first attempt.

**Fix.** The chain is gone. `CallTimer` reads the caller's registers from `/proc` when an upcall has taken 100 ms or gives `ESTALE`, and a later upcall with the same registers continues that wait.
A lookup that succeeds after a failed one ends it: a tester's polling loop had the same registers in each call, and got `EIO`.
A call gets `ESTALE` for its duration only if it has had none for any reason. After an `OPEN` or `CREATE` has given `ESTALE`, the retry may open a file that was replaced after its lookup, also in another PID namespace.

**Cost.** One read of `/proc` per slow upcall. The pause of a daemon between two upcalls of one call no longer counts as a wait.

**Tests.** `SlowOpenTest`, `NextPollDoesNotContinueTheWaitOfAFailedOne`, `UnidentifiedBlockedCallTest`.
