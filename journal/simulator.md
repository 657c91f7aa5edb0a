# The deterministic simulator

## Problem

The promises fail in interleavings that real processes reach rarely and never twice: a leader that dies
between an intent and its commit, a duplicate that arrives after a failover, a power loss inside a sync.
We need to run the production code through many of them and to replay any one.

## Design

- **One thread, virtual time.** Each event loop and executor is a queue that one scheduler drains after
  a random latency. An iteration takes no time, so the latency is what forms batches.
- **A partition holds frames back**, as TCP does, and delivers them after healing. Loss is a separate
  fault. Dropping them would never produce the late messages that transactions must survive.
- **A power loss inside a sync.** Disk calls are synchronous, so a callback cannot be stopped halfway.
  The disk computes its crash image at the chosen sync and discards whatever the callback does later.
- **A process per seed.** A failed `check()` ends only that seed, and the parent names it.
- **Each seed draws its own configuration**, fault subset and operation mix. All three liveness bugs
  below needed an unusual option value or a clock jump.
- **Arguments come from an approximate copy of the tree** that is built from replies. Uniformly random
  names would mostly miss. No check reads that copy.

## Does it detect anything?

A passing run proves little until a known defect fails it. Seeds with a violation, of the first 200:

| Planted bug | Seeds |
| --- | --- |
| No ancestor validation | 200 |
| No stored reply | 184 |
| A read ignores an intent | 152 |
| No generation check | 82 |
| Acknowledgement before the sync | 22 |

The last one took four tries:

| Faults | Seeds with a violation |
| --- | --- |
| All servers lose power at one instant | 0 of 100 |
| Plus slow disks, and each server loses power during a sync | 10 of 400 |
| In its place every log stalls between a write and its sync, and rounds wait for a recovered cluster | 11 of 200 |
| Plus a power loss that keeps nothing in half of the cases | 18 of 200 |

The wrong guess was that more faults find more. The logs showed many faults striking a cluster that the
previous one had stalled, with no operation in flight.

We also removed one safeguard at a time, without committing it:

| Removed | Before | Added to the simulator | After |
| --- | --- | --- | --- |
| The check of intent indexes in a decision | 30 of 100 failed | | |
| The directory sync after a new log segment | 61 of 100 failed | | |
| The read barrier | 0 of 100 | A leader resumes from a pause while isolated, and new clients try it first | 30 of 400 |
| The confirmation of a resolved path | 0 of 100 | A path is resolved while its object, then its directory, moves | 11 of 400 |

## Bugs found

Each has a unit test. The seeds no longer reproduce them.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A new directory kept the setuid and setgid bits of its mode | The server differed from Linux and the model | Mask them |
| `chmod` of a symlink succeeded | The same | `kUnsupported` |
| Seed 415: transactions on one directory stood still for 2 s without a fault | Prepares that waited for a lock filled the connection's request limit, so the holder's own second prepare got `kOverloaded` until its deadline. Wait-die orders locks, but the limit was a resource outside that order | Transaction messages are exempt from the limit |
| Seed 46: seven renames did not finish in 30 s, with 36,469 restarts in the seed | Clients had seen a server clock 83 minutes ahead. The leader replaced their future stamps by the arrival time on every retry, so the oldest attempt was always the one about to time out | The leader remembers the first arrival: 1,755 restarts |
| Seed 6861: no operation returned for 1.4 s without a fault | Each forwarding timeout made the client retry while the original still ran. About seven copies of each rename competed for the locks and the log | A leader runs one copy at a time and answers the others with `kInterrupted` |

## Membership changes and disk replacement

These faults can destroy data legitimately, so they share one budget: a server loses its disk or stays
dead only after the previous one has recovered or been replaced, and only if no other server's copy of
one of its chunks has had a bit flipped. A rollback without local evidence suspends the other faults,
because only a reachable peer can detect it.

The first 1,000 seeds had six failures with one cause (seeds 63, 321, 874, 884, 902 and 962). A
recovering replica had the same log as the leader but a lower commit index. It therefore also awaited
the voters of the previous membership, one of which had deleted its replica, and never finished. Of
equal logs, it now uses the one whose membership is known to be committed.

With the fix, the 1,000 seeds passed with 928 additions, 631 removals (303 of dead servers), 648 drains,
302 lost servers, 541 empty disks, and 1,103 older copies (616 without evidence).
`vote-after-data-loss` gave a violation in 5 of 400 seeds.

## Failures that were not bugs of the system

- Seed 997 returned `kOutcomeUnknown` without a fault. Conflicting renames progressed steadily, but on an
  overloaded log one outlasted the seed's 2 s session timeout, where a refusal is the contract. That rule
  had caught seed 415 only because its session timeout was also 2 s. It now applies within the session
  timeout, and every seed must also show no stall of 1.4 s, which is the check that caught seed 6861.
- Seed 2490 exhausted the checker's 20 million steps. Two overwrites of unknown outcome had both been
  applied, and nothing read the file for about 500 operations; with both in place the model gives the
  bytes that were read. The workload now reads a file after such a write. The search can still be
  undecided in principle, and that counts as a failure.

## Cost

Without membership changes and disk replacement, 10,000 seeds took 85 CPU minutes at `-O2` on a loaded machine, 0.51 s each. They ran 17.9 million
operations, 200,000 faults, 1.06 million cross-partition commits, 393,000 elections and 142,000 snapshot
installations, recycled 194,000 object numbers and tore 2,679 writes.

## Two liveness failures in fresh seeds

Seeds 7071 and 7864 made no progress after 3,500 others had passed.

- A replica with an empty disk stayed unrecovered. The first guess was an acknowledgement from its
  previous incarnation, and the second a leaked transfer slot. A trace showed each snapshot chunk
  waiting seconds in the store's queue, which held 6,200 tasks: flushes were bounded in bytes but not
  in number. A group now starts a size-triggered flush only when its previous one has finished.
- Two removals were accepted in a cluster that could spare one server. Each check found the same
  newly added server as the replacement. A removal now also needs as many remaining failure domains
  as the group has members.

## A deadlock through a claim

In seed 11192 two opposing renames stalled until the request timeout. A leadership transfer interrupted
the reply to a prepare whose intent had committed. An older rename waited for that intent and left a
claim. The prepare was sent again, still marked as its attempt's only lock, and so waited behind the
claim. The argument that such a wait is safe assumed that the attempt holds nothing. A prepare now passes
claims if its attempt already holds that lock. Earlier tests repeated prepares only when nobody waited.

## Probes

The first coverage check was a list of 35 counter names in the simulator, which could only name what a server already reported.

| Option | Drawback |
| --- | --- |
| An enum of probes in a header | Each new probe rebuilds every layer |
| A counter that registers itself on its first hit | A probe that is never hit is unknown, and that is the one that matters |
| A variable template keyed by a string literal (chosen) | One static constructor per probe |

The first 300 seeds missed three of about 130 probes. A term that is recovered from the store needs a log that stalls across an election
and then loses power, so some disk stalls now end that way. A chunk whose owner's partition is not in the map needed an id that was never
issued. The third, an orphan that is collected twice, guards `apply` against a command that no leader proposes, and lost its probe.

## Making a seed cheaper

The goal was half the CPU time of about 0.9 s per seed, and it was missed. The profile is flat: no function exceeds 4%. A seed covers 47
virtual seconds, in which the servers exchange 90,000 peer batches and apply 11,000 entries, all in production code.

| Change | CPU seconds for seeds 1 to 24, on a loaded machine |
| --- | --- |
| None | 23.8 |
| A binary heap of event ids in place of a B-tree of callbacks, with profile-guided and link-time optimization | 21.0 |
| Plus huge pages in jemalloc | 20.7 |
| In their place, no purging in jemalloc | 20.7 |

Only the heap remains; its gain was not measured alone. The two optimized builds took 30 CPU minutes, and commit 9dc0797 has their script.
Raising the probability of unusual options and overlapping faults in a scratch build found more per CPU second than any of these:
it found each bug of [bugs/summary-simulator.md](bugs/summary-simulator.md) within 4,000 seeds.

## A run of 50,000 seeds

Seeds 3010001 to 3060000 ran with `--require-coverage` at commit `20c888eb54ce`, in 36 minutes on 20 cores, and hit all 131 probes. 49,999 passed.
Seed 3033597 failed a check that was wrong, and passes the corrected one. Two earlier attempts each ended at a product bug, after about 11,000 and
4,000 seeds. [bugs/summary-simulator.md](bugs/summary-simulator.md) has all three.

## One leader per term

The simulator records the winner of every election, about 70 per seed, and fails on a second winner of a term. The first planted bug
for it let a replica vote twice, and no seed of 60 caught that: a candidate that votes for another gives up its own candidacy, and
voters campaign two ticks apart. The planted `pre-vote-counts-as-vote`, with a new fault that releases the pre-votes of all survivors
at one instant, fails this check in 11 of the first 100 seeds.
