# Transactions across partitions

## Problem

A rename can touch four partitions and must be atomic, linearizable and applied once, through any
leader failure. Link, unlink, rmdir and mkdir can touch two. Writing each operation twice, once for
the local case and once as a distributed protocol, would let the two drift apart.

## Options for the commit

| Option | Rounds before the reply | Verdict |
| --- | --- | --- |
| Two-phase commit with a separate coordinator record | 3: begin, prepare, decide | The first is unnecessary if "no record" means aborted |
| Prepare the others, then one entry in the home partition commits | 2 | Chosen first, and still used for directory moves and contended names |
| Prepare everything in parallel; "all prepared" is the commit | 1 | Recovery must fence missing prepares. Now the default: see parallel-commit.md |

"No record means aborted" is safe because an attempt belongs to one leader in one term. The exception
is a commit whose proposal was interrupted: the coordinator must then send nothing.

## One definition per operation

The first sketch had a planner per operation that read the state and built a message per
participant, and a separate apply function. It was replaced before it was written. An operation is
now straight-line code over *steps* (`operations/rename.cpp`). A local step is checked on the spot.
A remote step is looked up among the prepared ones, or reported as missing. The coordinator runs the
operation without effect to learn what is missing, and the commit entry runs it again. If an entry
changed in between, the second run asks for a different step, and the entry has no effect.

- A step that fails its check still holds its lock. Otherwise an error could combine two facts that
  were never true together.
- The destination entry is always locked before its occupant is known, so there is no read round and
  a target that keeps changing cannot starve a rename. A *source* that keeps changing can, so after
  two prepare rounds the attempt locks its home entries too.
- An intent is identified by its log index, and the decision lists indexes. Prepares therefore need no
  deduplication: a duplicate is a second intent that no decision names.

## Reads and intents: a wrong guess

To keep a listing from starving in a directory that always has some intent pending, it is tempting to
read a snapshot at the barrier, wait for the outcomes of the intents in it, and overlay the committed
ones. That is not linearizable. Let intent I be pending at the snapshot. A local create X then
finishes, a lookup in I's home partition still sees the state before I, and only then I commits. The
listing shows I without X, although X precedes I.

A read really needs an instant without a conflicting intent. A waiting read therefore leaves a claim
in the leader's memory, and younger prepares do not pass a claim
(`ListingIsNotStarvedByAStreamOfRenames`). A prepare that holds no other lock waits behind the claim;
one that does hold a lock restarts, or it could deadlock through the reader.

## Stored replies

The obvious rule for expiry advances the refusal horizon to the leader's clock minus the timeout. One
leader with a clock a year ahead would then make the partition refuse every request for a year.
The horizon advances only to the newest request actually forgotten.

## Wrong clocks and timestamps

The hybrid clock ignores a stamp more than a minute ahead, so that one wrong clock cannot move every
mtime. With one server off by two hours that left outputs older than their inputs in the partitions
that it led. Raising the bound would spread the wrong time instead. Each server now corrects its clock
to the median of its peers' raw clocks. Sampling their corrected clocks would have needed no new
message, but a cluster that had once agreed on a wrong time would then keep it for ever.
