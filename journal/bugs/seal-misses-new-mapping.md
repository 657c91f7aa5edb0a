# A seal missed a new mapping, whose job died

**Found by** an independent tester (a model).

**Symptom.** `fs seal` succeeded while a job had mapped a file for writing but not yet accessed it. The job's first store gave `SIGBUS`.

**Cause.** The seal looked only for registrations, and a mount registers at the first page fault. The kernel does not report `mmap`.

**Fix.** A writable mapping needs a writable descriptor, and so a fence. The seal refuses a file with the fence of a session that still answers. It asks again for 15 s, because the release of a fence follows its `close`, and a dead holder counts as alive for 13 s.
The leader also refuses the seal of a file whose fence followed that check. It misses a fence whose log entry is not applied yet.
A holder that is cut off for longer does not block the seal, and its mapping still gets `SIGBUS`.

A tester then found that a descriptor from before feature version 6, or from before the takeover of a mount of 0.2.0, had no fence until its next change.
It now checks the feature version each second, confirms its registration if it has one, and requests a fence. A seal still misses it until then, and an idle mount learns of the version only with its next request.
A client sends one such request at a time. Sent together, those of three mounts with 50,000 descriptors each stalled their other calls for 14 to 18 s (`DescriptorsFromBeforeTheActivationRequestTheirFencesInTurn`).

Asking each holder for its mappings would spare idle descriptors. It would miss an `mmap` just after the answer, and the mappings in another PID namespace.

**Cost.** A tree with a file that is open for writing can no longer be sealed, and the refusal takes 15 s. A seal waits up to 13 s for a holder that has just died. It needs feature version 6.

Two tests of a descriptor from before a seal now stop its daemon during the seal.

**Tests.** `WritableMappingWithoutAPageFaultPreventsTheSeal`, `FenceThatFollowsTheCheckPreventsTheSeal`, `FileThatIsOpenForWritingIsSealedOnlyAfterItsClose`, `IdleDescriptorFromBeforeTheActivationPreventsASeal` and `FenceOfASilentMountDelaysNoOpenOrRenameAndRefusesNoSeal`.
