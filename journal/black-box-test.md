# The black-box fault test

## Problem

The simulator replaces the runtime, RocksDB and FUSE, and the cluster tests inject one fault at a time. Nothing checked the promises on
real processes under overlapping faults, and nothing had run on separate machines or lost power.

## Partitions

| Option | Result |
| --- | --- |
| Network namespaces with packet filters | The most realistic, but needs root and a filter tool, which the test machines lack. Not built |
| A byte-level TCP relay | Cannot tell which server opened a connection, because that is inside TLS. Not built |
| The frame proxy of the cluster tests | Chosen. It knows the sender and receiver of each frame. It also loses frames in the middle of a live connection, which TCP never does and the protocol must tolerate |

The proxy ends TLS, so each connection costs it two handshakes. Its first version had one thread. With 5 replicas, at a load average of about
110 on 32 cores, no server answered for 80 s after a kill of all servers. The likely cause was that handshakes queued for longer than the second
that an opener waits: the proxy also completed a handshake for every attempt to reach a dead server. It now has a thread per server, and refuses
connections while that server is down. The same seed then ran for seven minutes, until reopening a port failed with `EADDRINUSE`. The port now
stays bound, and the reopening waits for a child between `clone` and `exec` to drop the old listener.

## Scheduling

Independent threads, one per kind of fault, would leave no reliable quiet period, and a disk loss must wait for a healthy cluster. Rounds of one to
three faults give both. Kinds come from a shuffled queue, so a minute covers all. A server that keeps failing gets no leadership for up to 96 s, so
a round starts at a leader, not at a uniform server.

`vote-after-data-loss` needs three things at once: an empty disk, a stale peer and a dead leader. The simulator meets that in about 1% of its
seeds. A fault that arranges it made the test catch the bug in 8 s.

An isolation is recorded only from after the links are blocked until before they are restored, while any other fault is recorded around its
effects. Each error is then on the side that cannot cause a false violation. A server whose inbound links alone are blocked is not isolated,
because what it forwards is applied.

## Replacing a mount daemon

Between an unmount and the next mount, a call would reach the local directory, and permissions do not stop root. The path is therefore a symbolic
link. It points to the dead mount, which fails every call, until the next daemon serves in a new directory.

## Power loss

Five two-core virtual servers and a four-core client, with data on ext4. Their power loss kills the processes and discards the unsynced writes of
the device. `cluster format` with host names worked without a change.

| Servers | Faults | Result |
| --- | --- | --- |
| Release, 3 replicas | 9 power losses of all servers, 14 of one | Passed: 212,152 modelled library operations and 67,901 system calls |
| Release, 3 replicas, each sync delayed by 20 ms | 25 power losses of all servers | Passed: 67,499 modelled library operations |
| Release, 5 replicas, the same delay | 3 power losses of all servers and 3 of two, a split, two one-way partitions, a pause, two clock jumps of 3 hours | Passed: 79,967 modelled library operations, 1,655 requests at isolated servers, 42,029 system calls |
| The same, at commit `20c888eb54ce` | 14 power losses of all servers, 10 of one, 19 one-way partitions | Passed: 259,739 modelled library operations, 141,985 system calls |
| `chunk-acknowledged-before-sync` | 1 power loss of all servers | Caught: every replica of an acknowledged file was damaged |
| `acknowledge-before-sync`, disks limited to 200 operations a second | 6 power losses of all servers | **Missed** |
| `acknowledge-before-sync`, each sync delayed by 20 ms | 1 power loss of all servers | Caught: an acknowledged file was absent |

The guess that a slow disk widens the window was wrong. The bug acknowledges microseconds before it calls `fdatasync`, and a killed process
finishes a sync that has begun. Only a delay before the system call (`tests/cluster/preload/slow_sync.cpp`) lets such a power loss fall between
the two. A passing run without that delay shows that syncs are made, but not that they precede the acknowledgement.

These machines cannot tear a block, and any sync saves all earlier creates and renames. Those cases remain the simulator's.

## Two false violations

The first runs reported that a handle opened a deleted file. The file was still open on that mount, where the daemon allows it on purpose, as a
local file system does. The check now exempts that mount while the deleting thread holds the file.

The same report returned about once in 20 minutes, a second after the last close. The mount workload shared its descriptor table with the threads
that start servers and commands, so each new child held the open files until its `exec`, where closing one on a paused mount blocks. The workload's
threads now have their own table.

## Overload

At a load average of 220 on 32 cores, recoveries took up to 30 s, and one `undrain` got no answer from the control group for 10 s, with no fault in
effect and one server recovering from an empty disk. Whether that would have ended is unknown. The test had meant to wait 80 s, but the command limits that wait to 10 s
whatever its `--timeout-seconds`, which an overlapping fault can also exceed. The test now repeats the command for the 80 s.

## One hour

`tetherfs_black_box --duration-seconds 3600 --seed 3010001` passed at commit `20c888eb54ce`, on 5 servers with 3 replicas and 3 mounts. Other work kept the
machine's load average between 50 and 150. It injected 1,396 faults, 69 or 70 of each kind.

| | Total | During a fault |
| --- | --- | --- |
| Library operations in modelled histories | 6,999,795 | 4,414,798 |
| Those that conflicted with a concurrent one | 3,443,352 | 2,207,976 |
| Cross-partition mutations | 904,663 | 579,009 |
| Unknown outcomes | 27,521 | 17,695 |
| System calls on mounts | 1,717,935 | 1,112,341 |
| Those that conflicted | 565,975 | 374,207 |
| Those that crossed partitions | 108,549 | 69,602 |

A large clock skew excuses unknown outcomes for a minute and recurs about that often, so this run says little about them. The last power-loss run above had no
clock fault.
