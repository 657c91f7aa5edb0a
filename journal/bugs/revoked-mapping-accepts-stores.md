# A revoked mapping accepted stores without a registration

**Symptom.** After a revocation, another process on the mount read the file. The mapper stored to the refilled page, and another mount published the file without that store. An independent tester (a model) found it.

**Cause.** Only its own page fills stopped a revoked mapping, and it no longer counted as a reason to register.

**Fix.** Each fill registers the mount while any descriptor of the file can be mapped for writing, revoked or not. The rename's callback then writes the page back, which marks the file. Readers beside such a descriptor pay for that registration.

**Test.** `RefillOfARevokedMappingRegistersAgain`.

## What remains

A store to a page that is already mapped sends no upcall, and the kernel reports neither the protection of a mapping nor `mprotect`. Cut a mount off after its last page fill, and compare two histories:
its host crashes, or its job stores to the page later. The servers and every other client see the same messages in both. Three limits follow.

| Limit | The rule that would end it | What that rule breaks |
| --- | --- | --- |
| A rerun is published without the later stores of a revoked mapper, whose `msync` and `close` fail | A truncation keeps the mapper's `abandoned` mark | After each crash, the rerun of a program that maps its output needs an operator |
| The crash of a host that has only read through an `O_RDWR` descriptor marks the file | Register only at the first write-back | A file is published without the stores of a mount that is cut off |
| A returning mapper's lost store blocks a complete rerun | The truncation supersedes that loss | [A file is published without a store that followed the truncation](../loss-after-truncation.md) |

The mount could evict its pages before its registration expires, so that a later store faults. This was considered and not built. A stopped daemon or a paused host evicts nothing, and
the eviction stops at the first page whose write-back waits for the servers. It would also block readers of the mapping in every outage of 7 s, and [discard direct reads](../limit-pinned-pages.md) into those pages.
