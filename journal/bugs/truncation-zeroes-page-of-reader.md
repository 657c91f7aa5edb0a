# A local truncation zeroed a page that a reader or a pipe still had

**Found by** the simulator. It had been documented as a limit, which ext4 has too.

**Symptom.** A cached `read`, or bytes that `splice` had put into a pipe, showed zeros in place of the bytes that a truncation on the same mount had removed.

**Cause.** The kernel zeroes the end of the new last page in place. The daemon detached that page first, unless the file had an `O_RDWR` descriptor: the eviction of a modified page waits for a write-back, which the kernel blocks during the `SETATTR`.

**Fix.** The daemon starts that eviction anyway. A clean page is detached at once. For a modified one it replies after 100 ms. The eviction then holds the page's lock, so it removes the page before `truncate_pagecache` can zero it.

**Cost.** Such a truncation takes 100 ms more if the new last page is modified. If the evicting thread gets no processor for that long, the page is still zeroed.

**Tests.** `MountPaddingTest`, and the expected failure `ReaderGetsZerosIfATruncationOvertakesTheEviction`.
