# Identifiers after a rollback that nobody detects

## Problem

Server 3 is behind, server 1 is down, and the block device of server 2 is rolled back. Servers 2 and 3 elect a leader whose log
lacks acknowledged entries. Nothing that they store shows it. Every counter in those entries then repeats, and the handle of a lost
file resolved to the next new one. `UndetectedRollbackTest` runs this schedule on whole simulated servers.

The object serial was the reported case. A search for other counters found these:

| Counter | Effect of a repeat |
| --- | --- |
| Lock lease number | A write under a lost lock passes the fence |
| Term | Chunk ids and transaction attempts repeat. A partition's chunk fence from a higher, lost term refuses every new chunk. Two different entries get one index and term, which Raft cannot tell apart |
| Map version | Two maps have one version, and so do two moves and two replica ids |

## When to skip

The options were compared by reasoning; only the last was built.

| Option | Finding |
| --- | --- |
| When a leader is elected without all members | Misses a rollback of every server, which is how a set of VM snapshots is restored, and a group of one replica |
| Derive each serial from its command's time | Scatters the numbers of files that are created together |
| In every term | Covers both. Chosen. The first mutation of the term carries a flag, so there is no extra entry and an idle partition consumes nothing |

## How far

The first idea was the forced recovery's rule, `max(serial + margin, age * rate)`. It fails twice. Two histories that both add the
margin reach the same serial. And a serial that is ahead of the clock, as after a forced recovery or one wrong clock, is not moved
at all. The skip is therefore relative: the header keeps the time and the serial of the last skip, and the next one goes to that
serial plus 128 for each millisecond since. A lost history stays below that unless it created more than 128,000 objects a second in
one partition, on average since its election. A clock that went back uses the absolute difference, and a distance above 1/32 of the
remaining serials is reduced modulo that. Both give values that differ between histories with high probability, which a clamp would not.

Skips make the 32-bit number wrap every 9 hours of file system age. One can then land in a run of millions of live numbers, which
1,024 probes per command would take thousands of commands to pass. A failed search now continues 2^20 numbers ahead.

Terms go to the age in milliseconds, in the first election after a peer restarted or reconnected. Raising the term of the vote itself
would break recovery from an old disk, which relies on a forgotten vote being at most one term ahead of a majority. The candidate
therefore raises its term after the pre-vote and repeats the pre-vote, for one more round trip and sync. The counters within a term
start at a random value, so chunk ids differ even if a wrong clock lets a term repeat.

Map versions go to the age in seconds while a host of the control group is unreachable. Milliseconds were the first plan: servers
that a forced recovery had dropped would then overtake the recovered map after 35 minutes. If any server has stored a lost map, the
control group continues from it.

## The server that returns

Server 1 has applied the lost entries. A follower did not compare entries up to its commit index, so it accepted the new log on top
of another state, and could become the leader again. With distinct terms the comparison is exact. The replica now stops accepting
entries and reports `has_diverged`, and the control group rebuilds it as it does after a digest mismatch.

## Remaining limits

- If the clock of a lost leader was ahead, the new history starts below the lost serials, and meets them if it issues enough before
  its next skip.
- A server id from a lost map is issued again if no running server has that map. Ids are small numbers that operators type and
  that index tables, so they do not skip.
- A snapshot that also restores the memory of a leader continues its term, and repeats its serials.
- While a released server is in the cluster, serials and map versions do not skip, because it could not apply that.
