# The speed of unmodified programs

## Method

An idle virtual machine with 32 cores and Linux 7.3 ran 3 servers and 4 mounts, or CephFS with 3 replicas and 4 `ceph-fuse` mounts. The targets ran one after the other, once, and did not alternate.
The timed programs ran as `nobody`, on inputs of root. "Caches" is `--page-cache --cache-directories`.

```sh
BENCH_USER=nobody MOUNT_OPTIONS=... scripts/bench_mounts.sh build/release/tetherfs programs:large tools:REPOSITORY:PACKAGES stream publish:64 mix:64
```

## Results

These precede the [polling for direct reads](direct-read-cost.md). GlusterFS did not start on that machine, because its host name did not resolve.
The first seven rows are the median and the range of three runs, in seconds. The others are single runs.

| Case | Local disk | Defaults | Caches | CephFS |
| --- | --- | --- | --- | --- |
| `mawk`, 39 MiB | 0.14 | 2.11 (1.97–2.14) | 0.18 (0.17–0.19) | 0.20 (0.17–0.25) |
| `sed` | 0.06 | 1.04 (1.00–1.09) | 0.12 (0.10–0.14) | 0.13 (0.13–0.19) |
| `mawk` writes 39 MiB | 0.08 | 0.53 (0.49–0.65) | 0.59 (0.54–0.68) | 1.62 (1.52–1.88) |
| `sort` with temporary files | 0.34 | 2.97 (2.88–3.18) | 1.99 (1.90–2.04) | 3.69 (3.65–3.94) |
| A static link | 0.22 | 4.34 (4.30–4.68) | 4.73 (4.51–5.14) | 4.41 (4.03–4.42) |
| SQLite load | 0.17 | 4.78 (4.63–4.80) | 4.93 (4.59–5.12) | 1.77 (1.73–1.84) |
| SQLite query | 0.05 | 3.82 (3.26–4.40) | 3.97 (3.93–4.14) | 0.08 (0.06–0.09) |
| `tar x` | | 4.09 | 4.22 | 5.62 |
| `ls -lR` | | 1.44 | 0.89 | 4.27 |
| `du` | | 0.26 | 0.37 | 0.85 |
| `cp -a` | | 9.17 | 7.10 | 13.04 |
| `rsync -a` | | 8.35 | 9.32 | 10.27 |
| `git clone` | | 3.87 | 3.77 | 7.18 |
| `git status` | | 0.80 | 0.61 | 1.31 |
| `rm -r` | | 1.38 | 1.46 | 2.46 |
| Warm `import numpy, pandas` | 0.65 | 3.65 | 2.14 | 3.91 |
| `stream`, MB/s: write; read | | 887; 1,638 | 884; 1,762 | 752; 694 |
| `publish:64`, files/s | | 1,402 | 1,402 | 218 |
| `mix:64`, operations/s | | 9,048 | 17,507 | 2,246 |
| `micromamba create` of Python, pandas, PyArrow and Zarr | 6.3 | 119 | 72 | |
| A warm import of those | 0.91 | Not reached | 3.29 | |

`micromamba create` sends 606,000 upcalls with the caches and 1,650,000 without. That import sends 34,000.

## Where the time goes

| Case | Finding |
| --- | --- |
| `mawk` and `sed` | Reads of 4 and 8 KiB, each an upcall of 190 µs. Release 34beb6b2 was ten times faster because its reads used the page cache of the mount's inode. Its writes were upcalls too |
| Their output | 5,157 writes of 8 KiB for 39 MiB, of 100 µs each, and 11 requests. That is a third of the time of `ceph-fuse` |
| A static link | 13,900 reads and 14,200 writes through `O_RDWR`, and 570 requests. Only cached writes would remove those upcalls |
| The SQLite query | 20,000 reads through `O_RDWR`, which never use the page cache |

## Changes

The counts are from a loaded machine, for each change alone.

| Problem | Change | Before | After |
| --- | --- | --- | --- |
| A database's synchronous writes stay inline until their compaction. The reader's index held 16 MiB of them, and was emptied when full | It holds 64 MiB. When it is full, 1,024 reads fetch only their own range before it is emptied | 903 requests and 908 MB for a query after the load | 44 and 27 MB |
| conda and pip give shared libraries an execute bit, which kept them out of the page cache. Each mapping then fetched them again | Only an ELF program is kept out | 29 MB per warm import | 5 MB |
| The first `open` of a file started a thread with a private descriptor table, and sent three further upcalls | An `O_PATH` descriptor, which needs Linux 6.12 instead of 6.9 | 1.45 ms of daemon CPU per cold file of 100 kB | 1.05 ms |
| With the page cache, a slow merge sends a `READ` of 1 MiB per input every 2.5 s. The blocks that the daemon had prefetched were evicted meanwhile | A pause of a second ends a stream | 1.35 bytes fetched per byte | 1.04 |

## Costs that a promise requires

Each was examined in the source for a way that keeps the promise. None was built.

| Cost | Measured | Idea | Why it fails |
| --- | --- | --- | --- |
| `fstat` after each write | 3,054 requests for 3,000 writes | The client chooses the time that `fstat` shows, and the commit carries it | The change time would precede the commit, by minutes in an outage. The truncation guards compare it with the servers' times. With only the modification time, `git` and `tar` would see a later change |
| HDF5 writes under its `flock` | 5,988 requests for 5,000 datasets | Buffer a write under `flock`, or to a file with HDF5's signature | [The manual](../docs/posix.md#file-data) promises it for each lock, and the unlock's error may be ignored. `HDF5_USE_FILE_LOCKING=FALSE` avoids the cost |
| The first entry of a listing | 6 MB for 150,000 entries | Answer after the first page, and fetch the others in the background | A listing can start again only while its caller has seen no entry. A takeover or a restart of the server during that fetch would give `EIO` |
