# Identifiers after a rollback that nobody detects

From feature version 5, [serial ranges](serial-ranges.md) replace the skip in each term.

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

## Wrong clocks and restored memory

The first version trusted the leader's clock and skipped once per term. A VM snapshot can restore the clock, and with the memory
also the term. The request is the one input that is always new, so it now carries the latest time that its sender knows. The leader
also uses the clocks of the servers that it already compares itself with. A gap of a second in any of them causes a skip.

| Option, compared by reasoning | Finding |
| --- | --- |
| A large random advance in every term | Turns the certainty with right clocks into a probability, and a day of failing elections would consume the serials |
| A random advance of half a second's worth that does not accumulate | Chosen. It separates histories with equal clocks, and a right clock still outruns it |
| A skip every second | Each history then covers the whole range, so two that overlap in time collide somewhere. A skip only after a gap keeps a busy partition dense |
| Adding a client's lead at each skip | One client with a wrong clock would consume its lead in every term. The header instead keeps the highest remote time, so a lead is paid once, and a lead above a year is ignored |
| A random tag in each record and handle | Requests name objects by id alone, so open descriptors would stay unprotected |

## A counter that the skips broke

`HandleStormTest` failed once with `numbers_recycled` at 91 against 108 recycled handles. An election during the preload had moved the
position within the narrow number space, so numbers recycled before the counter's threshold. Skips in a space of up to 20 bits are now
multiples of its size. Rounding in every space below 32 bits, as at first, could cancel hours of a skip.
The counter also missed entries that committed after their leader had stepped down. It now counts on the replica that led
the entry's term.

## Remaining limits

- If the clock of a lost leader was ahead, the new history starts below the lost serials, and meets them if it issues enough before
  its next skip.
- A server id from a lost map is issued again if no running server has that map. Ids are small numbers that operators type and
  that index tables, so they do not skip.
- If the memory and the clocks of the leader and its client are all restored, nothing differs from the first run, and serials repeat.
  So do those of requests that were in the leader's memory.
- Chunk ids and transaction attempts count within a term, so they repeat after a restore of memory.
- While a released server is in the cluster, serials and map versions do not skip, because it could not apply that.
