# A takeover of a million cached inodes lost its locks

**Found by** an independent tester (a model).

**Symptom.** With a lease of 2 s, `--takeover` after a walk of a million files took over 3 s, and another mount got the lock. With 3.8 million it took 17 s, which exceeds the default lease.

**Cause.** The successor restored every node before its event loop ran, and so renewed no lease.

**Fix.** It restores them in batches, and the client renews its leases in between. Calls still wait for the whole time, and the mount's writers answer no callback until then.

**Test.** The tester's script. The suite has no test, because the trigger needs a million files.
