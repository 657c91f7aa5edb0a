# The parallel commit against the commit at the home partition

## Problem

A rename across partitions took two consensus rounds before its reply, and a third before anybody could use the new name. It cost
three log entries and a share of a fourth. At low load each entry has its own messages, syncs and wake-ups on three servers.

| Limit, for two partitions | Round trips before the reply | Syncs in sequence | Entries that need a sync of their own |
| --- | --- | --- | --- |
| A local mutation | 2 | 1 | 1 |
| Commit at the home partition | 4 | 2 | 2 |
| Parallel commit | 3 | 1 | 2 |

## Design

| Question | Options | Choice |
| --- | --- | --- |
| What does the home partition stage? | Its effects, with a prediction of each remote result; or the request and locks on its inputs | The request. Nothing predicts a new directory's id or a link's attributes, and the operations stay written once |
| What keeps a late prepare from committing an attempt that the recovery has aborted? | The coordinator confirms its leadership before it replies; or the participant records a fence | The fence, one term per home partition. The confirmation is free under a leader lease, but a wrong clock could then lose an acknowledged rename |
| What happens to a fenced prepare? | It is refused; or its reply says so | The reply. If a rollback made terms repeat, a refusal would stop the pair's transactions. Now they take two rounds |
| When may a participant apply its intent? | Once the commit is recorded; or at once, leaving a receipt | At once. Otherwise the next mutation of the name waits two rounds, and each participant needs two decisions |
| Directory moves? | Validate again in the recovery; or do not stage them | Not staged. A recovery may not restart, so it could wait for an older move that waits for it |

The model came first. Each of five weakened variants violates atomicity. Its only counterexample against the design was
a fault of the model: it had no log indexes, so a decision also applied a late duplicate's intent.

A staged attempt holds locks while it prepares, which has two costs. A participant that is down would block the source directory, so
the attempt is unstaged after 100 ms. And wait-die would restart it at every listing's claim on the target directory, so it waits
behind such a claim for up to 50 ms.

## The round after the reply

An earlier reply alone gains nothing for a client that reads the new name or moves the file again: it would wait for the resolutions
instead. These changes apply to both protocols.

- Resolutions and forgotten commits ride on the partition's next command. In a run of all the workloads below, a transaction took 2.4
  entries: one at home, and one per remote step.
- A command does not wait for a commit that its leader knows of, because the resolution precedes it in the log.
- A read adds the steps of such commits to the applied state. transactions.md rejects that for an outcome learned *after* the snapshot,
  and a deposed leader is the same case. A read therefore uses only commits that were known before its barrier.
- A read never passes a queued abort. A deposed leader that inquires about a forgotten commit is told "aborted".
- We first withheld grants until the resolution. A writer then lost its cached directory at each rename, which `LeaseTest` noticed.
- A second `RowStore` layered over the first would have previewed every step without new logic. It was not built, because each read
  would construct a partition's tables. `preview_step` covers the frequent steps, and a test compares its answers with the applied ones.

## Measurements

3 servers of 4 event loops on a 32-core machine with a load average of 40 to 80. Each cell has two alternating runs of
1 to 3 s. **The load changed between runs by more than most differences**, so the local `create` is given as a reference.

With a TCP proxy that delays each direction by 1 ms:

| Workload | Measure | `parallel` | `home` |
| --- | --- | --- | --- |
| `create --clients 1` | p50, ms | 7.3; 7.4 | 7.2; 7.1 |
| `rename-files --clients 1` | p50, ms | 9.3; 9.8 | 14.1; 13.4 |
| `publish --clients 1` | Operations/s | 144; 129 | 113; 108 |
| `publish --clients 64` | Operations/s | 4,660; 6,110 | 4,540; 6,400 |
| | p99, ms | 41; 31 | 51; 33 |
| `mix --no-cache --clients 64` | Operations/s | 10,300; 12,900 | 10,700; 14,000 |

On loopback:

| Workload | Measure | `parallel` | `home` |
| --- | --- | --- | --- |
| `create --clients 1` | p50, ms | 2.0; 1.1 | 1.2; 1.3 |
| `rename-files --clients 1` | p50, ms | 4.3; 2.0 | 3.5; 2.9 |
| | Against `create` | 2.1; 1.9 | 2.8; 2.3 |
| `rename-files --clients 256` | Renames/s | 18,000; 25,600 | 12,800; 17,000 |
| | Server µs per rename | 313; 257 | 374; 333 |
| `publish --clients 64` | Operations/s | 8,290; 13,800 | 6,890; 9,950 |
| | Server µs per operation | 408; 338 | 397; 388 |
| `mix --no-cache --clients 256` | Operations/s | 91,300; 118,000 | 69,600; 92,900 |

`mix` at these sizes has almost no transactions, so its rows show the noise. They favour `parallel` on loopback by about as much as the
other throughputs do, which therefore show no gain. We expected transactions to set the p99 of `mix`; that holds only where placement
scatters a project (partitioning.md).

One series on an idle machine had a build that was five times too slow, probably unoptimized, so that CPU time limited it. There
`rename-files --clients 256` was 9% slower with `parallel` (three runs each), since every replica also stores a staging record and a
receipt. `mix` with `directory_spread_depth = 5` did not differ. One client's rename at 2 ms took 9.0 ms against 12.1 to 12.7.

`parallel` is the default: it saves a quarter to a third of the latency on a real network, and a mount holds kernel locks for that time.
`home` suits servers that are short of CPU.

## The cost of a local mutation

Each mutation runs on the leader to plan it, and on three replicas. Steps were messages, with several allocations each, and were compared by
serializing them. They are now structs. A command refers to its request instead of copying it, frequent requests are checked for unknown
fields without a traversal, and small reads skip the scheduler's queue. These landed together and were not measured one by one.
Afterwards the functions of `leader/` have about 1% of the samples of `mix`, without their callees, and the kernel has 47%.

Skipping the leader's run would save little more, and would cost each transaction a log entry that only reports its missing steps.

## Checks

The simulator's random faults rarely hit the 10 ms before a commit is recorded: no recovery found a receipt in 40 seeds. With a power loss
that follows a parallel commit, one did in 41 of 500. The planted bug `no-receipt` fails 3 of the first 31 seeds. Replicas of release
0.1.0 and of this one had equal digests after renames at feature version 2.

## Not built

- One request for two steps in the same participant, and one for several decisions.
- Preparing the replaced object together with the target entry. A rename that replaces a remote name still takes two rounds.
