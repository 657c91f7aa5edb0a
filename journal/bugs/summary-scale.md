# What the scale workloads found

The full-size runs of `handle-storm`, `identity-reuse` and `hot-directory` found no wrong answer, false stale error or unbounded memory use.
`rename-race` found starvation, which [rename-ordering.md](../rename-ordering.md) follows to its fix. The first runs shared an overloaded machine. All but `hot-directory` were then repeated on an
otherwise idle one, and [performance.md](../../docs/performance.md) has those figures.

## Open observations

- **The storm took 36 s** for 11 million handles on 2 surviving servers of the idle machine. On the overloaded one it took 60 s, and one batch waited 9.1 s. With 300,000 files, which fit in the
  cache, it took 1.1 s including the failover. The likely cost is one RocksDB read per handle; it was not profiled.
- **Memory.** With the default 1,024 MiB cache, a server used about 1,450 MiB after the preload and up to 1,978 MiB once clients reported 10
  million open files and a server had failed. It then stayed level. On the idle machine, with 4 event loops instead of 3, the peak was 2,195 MiB. The orphan collector keeps the reported ids of two periods, outside the cache's budget.
- **Timeouts without a fault.** In `identity-reuse`, 357 of 3.1 million calls to one chosen server had no answer in 2 s. A second run of 170 s had 866 of
  315,000, at a third of the throughput and a p99 of 1.1 s. The servers logged nothing, and `fsck` passed. Overload is not the only cause: three runs on the idle machine
  had 217, 38 and 7 among 3.1 to 3.5 million calls, at a p99 of 67 to 74 ms. The cause was not found.
- **`rename-race` reports starvation on an overloaded machine.** With 2,000 in flight on 3 servers of 2 shards, at a load average of 120 on 32
  cores, a run of 70 s (`--files 2000`, seed 202030606) had 5 starved renames among 86,421. The median was 1.6 s and the longest 33.5 s. In two runs
  of 20 s, the longest rename lasted for the whole run. They passed only because they had fewer than the 20,000 answers that the check needs, which
  now gives a warning.
- **It also reports starvation on an idle machine.** With 2,000 in flight for 30 s, one of three runs on 32 cores had 9 starved renames (seed 232219160),
  and all three on 4 CPUs had 11 to 22 (seeds 2927733015, 3319741767 and 2338576365). [rename-ordering.md](../rename-ordering.md) has the cause and the remedies.
- **`rename-race` had a p99 of 4.4 to 5.5 s** when it first ran with 2,000 moves in flight, with 4 to 6 transaction restarts per answer.

## Mistakes in the workloads

- **Too few cycle refusals.** At first any hot parent with fewer than two moves in flight could join a ring. The rings overlapped, and 575
  moves of hot parents gave 17 `EINVAL` and 258 `ENOENT`. Rings now take only idle members, and each member also tries to move below one of its
  descendants. With 32 in flight, 1,458 such moves gave 277 `EINVAL` and 310 `ENOENT`.
- **2,000 clients do not fit in one process** under a limit of 20,000 descriptors once the cluster has 10 shards. `--in-flight` separates
  concurrency from connections.
- **`identity-reuse` blamed the number space** when a run was shorter than the grace period. The preload now waits until its numbers are free.

## Decisions

- **Only 28 directories can take part in a cycle.** If every source and target is one of 32 hot parents, only a hot parent can be an ancestor of
  a target. Letting all 2,000 moves compete for those would make nearly all of them return `ENOENT`. The others therefore move private
  leaves, whose ancestor validations meet the intents of the hot parents.
- **The final tree is not enough to find a cycle**, because a later move can remove one. Sets of 7 keep the moves in flight few enough for an exact
  linearizability search, and bound the depth at 30.
- **A dead server's counters are lost**, so zero path lookups could mean that nobody counted them. The clients are idle from the last sample to the fault, and
  the storm's handle lookups must add up to the handles that it used.
