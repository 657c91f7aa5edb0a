# A racing `O_CREAT` opened another group's file

**Found by** an independent tester (a model).

**Symptom.** If another mount created the name after the lookup, a caller outside the daemon's PID namespace, or uid 0 without capabilities, read and wrote a file that it may not open.

**Cause.** The kernel does not check the file that a `CREATE` returns. The servers checked it with a group that the daemon had guessed from the directory, or with a privileged uid 0.

**Fix.** Unless `confirm_unchecked_access` holds, the daemon answers `ESTALE`, and the kernel repeats the call and checks it. It does so once, so such a caller gets `ESTALE` if it loses the same race twice in one call.

**Test.** `MountCreateRaceTest`.
