# Listings on the client and the mount

## Problem

A directory of more than 4,096 entries takes several pages, and a rename between two of them shows both
names or neither. Servers can show an earlier version, but only within a memory budget, and `ls | less` takes
as long as it likes.

## Reading ahead

| Option | Result |
| --- | --- |
| Fetch a page when the caller needs it | The snapshot depends on the caller's speed. Not built |
| Fetch everything at the first read | Unbounded memory, and the first entry waits for the last. Not built |
| Return the first page, and fetch on in the background up to 64 MiB | The first version. Above 900,000 entries the snapshot again depended on the caller's speed |
| Pin the version on the servers while a reader exists | The undo records of a busy directory grow without bound behind one stopped reader, and every replica would need the pin. Not built |
| As the third, and put further pages in an unnamed temporary file | Chosen. Memory is bounded on both sides, and the servers need the version only for as long as the transfer takes |

The cost of the choice is that a caller who reads one page of a huge directory and keeps it open causes the whole
directory to be fetched.

## A lost snapshot

The reader passes each reply's version to the next request. At first, a reply with another version only cleared
`is_snapshot`, and the listing continued by cookie, because that is all that POSIX asks. That was a wrong answer: a
caller of `readdir` cannot see the flag. With the daemon stopped for 70 s inside a listing of 40,000 entries while 100
were renamed, 12 showed both names and 11 neither, with no error. The black-box test skipped its check during faults.

The reader now fails with `kSnapshotLost`. The mount reports `EIO`, because `ESTALE` would say that the directory was
deleted. Looking for the whole kind found these:

| Case | Was | Now |
| --- | --- | --- |
| Undo records older than a minute | Evicted even with the budget nearly empty | Kept for an hour, within the same budget |
| `seekdir` out of the current page | Began a second snapshot silently | Stays in the first |
| The directory is removed and collected during the listing | `ENOENT`, which glibc's `readdir` takes for the end | `EIO` |
| Small pages of a directory below 1,024 entries, which has no undo records | Any change lost the snapshot | The server returns all entries, and the reader splits them |

The same 70 s stop now gives all 40,000 entries once each. Release 0.1.0, run beside it, showed both names of 11 and
neither of 12.

An error remains possible for a listing that [exceeds the memory](bugs/listing-fails-after-takeover.md), if a restarted server leads or an event loop applies
350,000 changes to large directories while it is being fetched.

## readdirplus

`fuse_direntplus_link` in `fs/fuse/readdir.c` treats an entry with a node id as a lookup. It stores the
attributes unless the inode changed after the upcall was sent, and `d_splice_alias` moves a directory to the
listed name. Attributes that were read ahead would give the kernel an old size, and a name from an old
snapshot would move a renamed directory back. An entry with node id 0 is only listed. So names come from
the snapshot, and each upcall looks up the same cookies again and attaches only what still matches.

Medians in milliseconds, with the three modes interleaved on three mounts of one local cluster. The machine
had 32 cores and a load average above 50, so small differences are noise.

| Workload | Off | Adaptive | Always |
| --- | --- | --- | --- |
| List 20 entries | 1.83 | 2.08 | 2.03 |
| List 10,000 entries | 11.8 | 16.0 | 67.6 |
| List 20 and `stat` each | 42.0 | 47.6 | 42.1 |
| List 500 and `stat` each | 491 | 585 | 617 |

No workload gains, because with zero timeouts the kernel repeats the lookup for every `stat`. It is off, and
`--readdirplus` selects the adaptive mode, which is the cheaper one for plain listings. Measure again when
the kernel may cache entries.
