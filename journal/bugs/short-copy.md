# `cp` made a short copy and exited 0

Found by an independent tester (a model).

**Symptom.** While a local process wrote to the source, 58 of 60 copies missed another mount's append.

**Cause.** Each write makes the kernel discard the replies in progress. `copy_file_range` and page faults use the
kernel's size.

**Fix.** Each `OPEN` and `GETATTR` [sets that size](../inode-sizes.md) before its reply.

**Test.** `OpenRaisesTheSizeDuringLocalWrites`.

**Cost.** See [inode sizes](../inode-sizes.md#cost).
