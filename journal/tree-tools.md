# Tools for whole trees

## Problem

Through a mount of 7d169ffa, `find` took 6,500 entries a second, `du` 2,500 and `rm -r` 1,000. Each entry costs several upcalls, and one process has one request in progress. One walk of 2 billion files would take six days.

## Options

| Option | Assessment |
| --- | --- |
| A scan of each partition's store, as `fsck` does | About 500,000 objects a second, but of the whole cluster for any subtree. It would have to rebuild paths and check search permission on every ancestor. Not built |
| Recursive totals in each directory, as in CephFS | Each write would change every ancestor, across partitions. Not built |
| A parallel walk in the client library | **Chosen.** A listing already returns attributes, and servers check permissions, keys and the trash as for any client |

One thread runs up to 1,024 walkers, depth first. Directory sizes are known from their parent's listing, so an empty directory costs no request.

## Leaving the job its latency

A window that follows the latency would need a baseline per partition, and would oscillate on a noisy network. A fixed budget per partition bounds the leader's queue directly.
It is 2,048 units. A listing costs 16 and one per entry, and a removal 32. The effect on the main job is not measured yet.

## Conditions at the commit

A removal already locks its whole object, and returns the link count to the home partition. It now also returns the change time, or none if a writer is registered. The home partition compares that, so no step needs a new field.

The change time also moves when another name of the file is removed, or its mode changes. The tool then looks the name up again and applies its filter anew.

"Below `PATH`" is not checked at the commit, because that would lock every ancestor. The tool resolves the directory's path after each page instead. `rm -r` does not check it at all.

## Result

`scripts/bench_trees.sh` on an otherwise idle machine of 32 cores, alternately, with three servers and 47,568 entries. Through the mount, `du` runs first, and so has warmed its cache for `find`.

| Seconds | Through a mount of 7d169ffa | `fs` command | Ratio of the medians |
| --- | --- | --- | --- |
| `du` | 6.8, 8.0, 10.8 | 0.147, 0.096, 0.120 | 67 |
| `find` | 1.17, 1.24, 1.39 | 0.127, 0.103, 0.142 | 10 |
| `rm -r` | 33.6, 36.6, 38.9 | 0.91, 1.21, 1.00 | 37 |

Over 362,469 entries, one run of the three commands took 0.78, 0.94 and 7.8 s.

`fs find` misses the target of 20 in this comparison. It fetches every entry's attributes, which `find` without a condition does not need. A walk with only names and types was tried, and not kept. Over 362,469 entries at a load average above 200, it took 0.83 to 1.03 s against 1.08 to 1.35 s,
and 0.59 to 0.69 s of the tool's CPU time against 0.67 to 0.84 s. So most of the time is not in the attributes, and the tool's one thread is busy for 60% of it. That walk also entered directories below one without search permission.
The next step is to spread the walk over several threads.
