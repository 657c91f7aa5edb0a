# A mapped store erased another mount's append

Found by an independent tester (a model).

**Symptom.** After two stores to byte 0, 51 of 1,471 synced appends were zeros on the servers.

**Cause.** A page was filled with bytes beyond the kernel's size. The first write-back zeroed them in the page, and the
second stored those zeros as changes.

**Fix.** A page gets no byte beyond the [inode's size](../inode-sizes.md), so the kernel zeroes only zeros. Ignoring zeros
in such a page was rejected, because it would lose real stores of zero. Baselines are now kept per inode, since an alias
has pages of its own.

**Test.** `StoreKeepsAnAppendThatOverlapsTheOpen`. `StoreKeepsAnAppendBeyondTheSizeOfTheKernel` covers local growth, and
passed before too.

**Cost.** See [inode sizes](../inode-sizes.md#cost).
