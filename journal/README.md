# Journal

Each entry records one design decision: the problem, the options with their numbers, and the choice.
An entry describes the code at its time. [docs/](../docs) describes the current product, and
[bugs/](bugs) has one entry per bug. `scripts/write_journal_index.sh` writes this list.

- [POSIX ACLs](acls.md)
- [Buffered appends](append-bursts.md)
- [Snapshot diff and backup](backup.md)
- [Placement, repair and balancing](balancing.md)
- [A bind mount retains its source](bind-sources.md)
- [The black-box fault test](black-box-test.md)
- [A waiting rename releases the kernel's locks](blocked-rename.md)
- [Bounded connections](bounded-connections.md)
- [Build time with ccache](build-cache.md)
- [Paths through a directory that keeps changing](busy-ancestors.md)
- [Cached directory entries](cached-entries.md)
- [Checkers that could hide a fault](checker-exemptions.md)
- [Checking client caches from outside](checking-caches.md)
- [The client's cache](client-cache.md)
- [Buffered file I/O in the client and the mount](client-io.md)
- [The start from idle](cold-start.md)
- [Where a commit's time goes on virtual machines](commit-latency.md)
- [The latency and the cost of a commit](commit-path.md)
- [The commits of everyday tools](commits-of-tools.md)
- [One release of compatibility](compatibility-window.md)
- [Contention for one name or one lock](contention.md)
- [The daemon's CPU time on a crowded host](daemon-cpu.md)
- [Polling in the mount daemon](daemon-polling.md)
- [Several data disks per server](data-disks.md)
- [Detecting deadlocks of file locks](deadlock-detection.md)
- [The kernel's dentry tree after another client moves a directory](dentry-tree.md)
- [The cost of a small direct read](direct-read-cost.md)
- [The writer barrier of a directory](directory-barrier.md)
- [The kernel caches the directories inside a path](directory-cache.md)
- [Returning with an empty, old or damaged disk](disk-recovery.md)
- [Contradictions between documents](document-contradictions.md)
- [Erasure coding](erasure-coding.md)
- [File data](file-data.md)
- [File locks: the client and the mount](file-locks.md)
- [Flaky tests](flaky-tests.md)
- [Followers that run each command, or apply its effects](follower-effects.md)
- [fsck on the servers](fsck-on-servers.md)
- [Full disks](full-disks.md)
- [Handles: persistent identity, and reconnection on the server](handles.md)
- [Recovery by history ids instead of clocks](histories.md)
- [The history checker and fsck](history-checker.md)
- [The eviction of a host](host-eviction.md)
- [One directory that all clients change](hot-directory.md)
- [Importing a tree](import.md)
- [The daemon decides the size of each kernel inode](inode-sizes.md)
- [Where the main job's time goes](job-profile.md)
- [What the kernel may cache](kernel-cache.md)
- [A model of the Linux FUSE client in the simulator](kernel-model.md)
- [The kernel's page cache: padding, whole-page write-back and shared memory](kernel-page-cache.md)
- [Rules for the kernel's sizes and pages](kernel-rules.md)
- [The tests that the guard changes](lapse-guard-tests.md)
- [A guard after a lapse replaces the timers of calls](lapse-guard.md)
- [Prefetching in a directory of a million entries](large-directory-prefetch.md)
- [Large files](large-files.md)
- [ReadIndex against leader leases](leader-leases.md)
- [Suspected faults and what became of them](leads.md)
- [Lease relays](lease-relay.md)
- [Grants and session leases in the servers](leases.md)
- [Uses of libraries outside their contracts](library-contracts.md)
- [The library workload of the black-box test](library-workload.md)
- [Zeros in a cached read can be neither prevented nor reported](limit-cached-zeros.md)
- [Before Linux 6.16, `munmap` returns before its pages are stored](limit-munmap.md)
- [Answers about names and permissions that the kernel gives alone](limit-names.md)
- [Calls that stop at `i_size` can be neither right nor an error after a fault](limit-old-size.md)
- [A read into a shared mapping can be neither right nor an error](limit-pinned-pages.md)
- [`EIO` from a cached read while two mounts resize a file](limit-read-error.md)
- [Which calls revoke a writer, and why some must](limit-revocation.md)
- [Two limits of timestamps](limit-timestamps.md)
- [Listings on the client and the mount](listings.md)
- [Balancing within seconds](load-balancing.md)
- [What a lock fences and stores](lock-scope.md)
- [Which losses a truncation supersedes](loss-after-truncation.md)
- [The main job after the redesign](main-job-runs.md)
- [Files of 32 to 128 KiB](medium-files.md)
- [Membership: how replicas follow the cluster map](membership.md)
- [Metrics and `top`](metrics.md)
- [Model checking and fuzzing within the time of CI](model-checking.md)
- [The cost of mutations through a mount](mount-mutations.md)
- [The mount: what the kernel decides without asking](mount.md)
- [What an open file costs](open-requests.md)
- [Freeing orphans across changes of leader](orphans-across-leaders.md)
- [overlayfs on a mount](overlayfs.md)
- [Overload](overload.md)
- [Packages and the mount helper](packaging.md)
- [A cache of packed pages that hold their own changes](page-cache.md)
- [File pages in a second FUSE connection](page-connection.md)
- [The parallel commit against the commit at the home partition](parallel-commit.md)
- [Scrubs, partial failures and overload](partial-failures.md)
- [Partitioning the namespace](partitioning.md)
- [pjdfstest, fsx and fsstress](posix-test-suites.md)
- [A preload library for renames and unlinks](preload-library.md)
- [The speed of unmodified programs](program-speed.md)
- [Projects and quotas](projects.md)
- [The latency of a publication through a mount](publication-latency.md)
- [The C API and the Python package](python-client.md)
- [2,000 racing renames through mounts](racing-renames.md)
- [Raft: our own core, with liveness per pair of shards](raft.md)
- [Reads of new files](read-cache.md)
- [Cases that can be neither right nor an error](recovery-limits.md)
- [Registered writers on the servers](registered-writers.md)
- [Relays that cache](relay-cache.md)
- [Contradictions between the documents of release 0.2.0](release-contradictions.md)
- [Ordering directory renames: mark, then validate](rename-ordering.md)
- [Fewer messages between servers](replication-messages.md)
- [The request path](request-path.md)
- [Resuming the file of a crashed host](requeued-jobs.md)
- [The stall after a restart of all servers](restart-replay.md)
- [Identifiers after a rollback that nobody detects](rollback-identifiers.md)
- [Congestion at the root's server](root-congestion.md)
- [RPC and failure detection](rpc-and-failure-detection.md)
- [Keys limited to a project or to reading](scoped-keys.md)
- [Sealed trees](sealed-trees.md)
- [Authentication and encryption](security.md)
- [Object ids that do not repeat after a loss, without a clock](serial-ranges.md)
- [The servers' CPU time per published file](server-cpu.md)
- [One heartbeat per client](sessions.md)
- [Checking file data and locks in the simulator](simulating-file-data.md)
- [The deterministic simulator](simulator.md)
- [What grows with the cluster](sixty-servers.md)
- [Lowering the kernel's size under a lease](size-leases.md)
- [A slow server is a failed one](slow-servers.md)
- [Refilling a server with table files](snapshot-tables.md)
- [Stalls under load, and a server's return](stalls.md)
- [The write-ahead log and the store](storage.md)
- [A damaged table file that looked like a shorter store](store-damage.md)
- [The store's share of an operation](store-hot-path.md)
- [What the black-box test used to hide](stricter-black-box-test.md)
- [Making `sync` and `syncfs` wait](sync.md)
- [Replacing a mount's daemon](takeover.md)
- [Following the task pages](task-pages.md)
- [The schedule of `make test`](test-schedule.md)
- [Three requests for a published file](three-requests.md)
- [Transactions across partitions](transactions.md)
- [The trash](trash.md)
- [Snapshots of the tree](tree-snapshots.md)
- [Tools for whole trees](tree-tools.md)
- [Unnamed files](unnamed-files.md)
- [Locks and stores that the kernel does not report](unreported-locks.md)
- [The mount's own cost](upcall-cost.md)
- [Unstored writes during an upgrade](upgrade-window.md)
- [The root of a user namespace](user-namespaces.md)
- [Tests that had been moved off faults](weakened-tests.md)
- [Writer fences and failure marks](writer-fences.md)
