# `rmdir` of a cached directory gave `ESTALE`

With a directory cache, `rmdir` could fail with `ESTALE` if another client replaced the directory once during the call.
`MountKernelCacheTest.RmdirOfAFrequentlyUsedNameMarksNoOtherDirectoryAsDeleted` showed it with `--cache-directory-names` and a threshold of one lookup.

**Cause.** The daemon refuses an ambiguous operand, and the kernel's repetition must then look up an alias. `OperandTracker` forgets the refusal if the thread's last lookup
has failed, because the repetition may have ended there. The refused call had sent no lookup, so the last one was that of an earlier `mkdir`. The repetition got no alias, and the server refused it.

**Fix.** A refusal resets that flag.

**Test.** `OperandTrackerTest.RepetitionForACachedOperandHasNoCondition`.
