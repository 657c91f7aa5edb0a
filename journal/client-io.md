# Buffered file I/O in the client and the mount

## Problem

A committed write costs a chunk upload and a log entry, and even a short one takes
milliseconds. Streaming needs buffering, but a pipeline that renames its output while it is still
open, or ignores the result of `close`, must never publish a partial file.

## Write-back

Writes to one file collect in an open block of at most 4 MiB and 256 ranges, which becomes one chunk,
or inline data up to 32 KiB. Blocks upload in parallel and commit in order, several per mutation.
Committing each block as its upload ends was rejected without a trial: overlapping writes would need
dependency tracking, and a crash would leave holes in a file that was written sequentially.

Appends are not buffered. Their offset is unknown until they commit, so a read could not place them,
and two clients that append in turn would see their lines reordered. The price is one commit per
`write`.

A reply to a lookup can be older than a commit that ended while it was in flight, and would shrink
the kernel's size of the file. The client keeps its latest commit replies and returns the newer
attributes.

## The rename barrier

For a file, one lookup finds the object to flush. For a directory the options were:

| Option | Fault |
| --- | --- |
| Flush every file and fail on any error | An unrelated full or unavailable file stops all directory renames |
| Resolve the path of each unflushed file | Needs that file's partition, which may be the unavailable one, and finds one hard link only |
| List the moved subtree | Costs its size on every rename |

The barrier waits for the flush of every file, and lists the subtree only if one has failed. It first
listed it after 100 ms too, to skip slow files elsewhere, which was [wrong](bugs/summary-mount.md).
The lookup and the rename are two steps. The first version missed a file that another client
moved to the source name between them, so the rename now names the object that was flushed, and the
client starts again if the partition finds another.

FUSE does not report `mmap`. Every cached `O_RDWR` descriptor therefore counts as unflushed, and the
barrier calls `fuse_lowlevel_notify_inval_inode`, which writes dirty pages back one at a time through
`fuse_launder_folio`. That call waits for upcalls, so it runs on another thread. If the daemon is
killed with SIGKILL during it, that thread can stay blocked until `umount -f`; see
[kernel-page-cache.md](kernel-page-cache.md#a-killed-daemon-never-exited) for the fix.

## The page cache

Read in `fs/fuse` of Linux 6.1, and tested on 7.3:

| Fact | Consequence |
| --- | --- |
| `fuse_file_mmap` refuses `MAP_SHARED` with direct I/O | `O_RDONLY` descriptors use the page cache, and before Linux 6.6 `O_RDWR` ones too |
| `fuse_fill_write_pages` ends a request at a partial page that is not cached | `O_WRONLY` and `O_APPEND` descriptors use direct I/O |
| A direct write does not drop cached pages | The daemon drops the range if the file has a cached descriptor |
| With `auto_inval_data`, each `read` sends GETATTR | It is off. An open drops the pages unless the change time is unchanged |
| The pages are dropped after the reply to OPEN | A version counts as cached only after the next upcall on that descriptor |
| `fuse_vma_close` writes pages back, and RELEASE is asynchronous | Page write-back after a `close` is stored before it is answered |
| `read_ahead_kb` caps the kernel's read-ahead, and INIT cannot raise it | The daemon prefetches instead |

A wrong guess: that every FLUSH should wait without limit. A test wrote, stopped the servers and ran
`tetherfs cluster start`, which hung in the close of its inherited descriptor. A process that did
not write now waits 2 s at most. `fuse_flush` also takes the inode lock, so a close still waits
behind a blocked `fsync`.

## Measurements

Three servers with two event loops each and two mounts shared one virtual disk and 32 cores, with a
load average of 45 to 75 from other work and without TLS. The figures are lower bounds.

| Through the mount | Result |
| --- | --- |
| `dd bs=1M count=1024 conv=fsync`, three runs | 272 to 304 MB/s; 2.3 to 3.1 s of daemon CPU |
| The same on the local disk, one copy instead of three | 1.7 GB/s |
| `dd bs=1M` from the other mount, three runs | 604 to 628 MB/s; 1.2 to 1.5 s of daemon CPU |
| The same again, with the pages kept | 3.0 GB/s |
| The same with `iflag=direct`, so without prefetching | 317 MB/s |
| `dd bs=4k count=20000` | 179 MB/s |
| Create, write 4 KiB, close | p50 4.8 ms, p99 15.5 ms |
| Random 4 KiB read | p50 0.63 ms, p99 5.4 ms |
| 100-byte `O_APPEND` write | p50 1.8 ms, p99 8.0 ms |
| Peak memory of the writing and the reading daemon | 208 MiB and 165 MiB |

The daemon's one thread is the next limit. It copies each written byte four times in user space: from
the FUSE buffer, into the block, into the request and into the frame. Most of the cost is page
faults, because jemalloc returns the freed buffers to the kernel at once:

| `MALLOC_CONF` | Daemon CPU per GiB written | Page faults |
| --- | --- | --- |
| Default | 2.5 to 2.7 s | 339,000 to 371,000 |
| `oversize_threshold:0` | 2.3 to 2.5 s | 295,000 to 314,000 |
| `background_thread:true` | 2.2 to 2.3 s | 241,000 to 267,000 |
| `dirty_decay_ms:-1` | 1.3 to 1.6 s | 5,000 to 42,000 |

The last is not the default, because an idle process would never return memory.
