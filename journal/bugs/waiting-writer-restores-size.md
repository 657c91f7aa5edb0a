# A writer that waits for a page restores a truncated size

**Found by** the simulator's `mounts` workload. A cached `read` of a log returned zeros.

**Cause.** After the reply to a direct write, its caller waits for the pages of that range before it sets `i_size`. A reader had locked one, and was preempted for 36 ms before it sent its `READ`.
The daemon took a caller that waits for 50 polls without a `READ` in progress for one that has returned. It then lowered the size for another mount's truncation. The writer raised it again, and the next `READ` was padded.

**Fix.** The daemon waits 5,000 polls for a writer, as it did for its own threads. The inode's lock usually proves the return much earlier.

**Open.** A reader that is preempted for over a second can still cause this. There is no regression test: the seed passed with the longer wait, but its schedule has changed since.
