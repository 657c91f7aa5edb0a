# Listings on the client and the mount

## Problem

A directory of more than 4,096 entries takes several pages, and a rename between two of them shows both
names or neither. Servers can show an earlier version, but only for a minute, and `ls | less` takes longer.

## Reading ahead

| Option | Result |
| --- | --- |
| Fetch a page when the caller needs it | The snapshot depends on the caller's speed. Not built |
| Fetch everything at the first read | Unbounded memory, and the first entry waits for the last. Not built |
| Return the first page, and fetch on in the background up to 64 MiB | Chosen |

The reader passes each reply's version to the next request. A reply with another version clears
`is_snapshot`, and the listing continues by cookie, which still gives the guarantee of POSIX.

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
