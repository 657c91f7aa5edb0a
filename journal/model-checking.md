# Model checking and fuzzing within the time of CI

## Problem

The simulator samples schedules. The transaction protocol also needs every schedule of a small case, and the decoders need
input that no client library sends. Both must fit in a few minutes of CPU time.

## The models

| Version of the transaction model, with 2 participants and 2 faults | States |
| --- | --- |
| A process per attempt, a reader with two steps, and all messages kept for ever | 34,313,976 |
| A process per term, atomicity as an invariant, and messages dropped once they can have no effect | 297,727 |

The three changes were made together. Directory moves are a second model that takes atomic commits for granted, so that the
two state spaces add up instead of multiplying.

A message that was sent stays deliverable, which gives loss, delay and duplication without a choice per message. Such a
network would hide a missing retransmission, since the first copy can always arrive. The model therefore ends the faults at
some point, drops everything in flight, and requires completion from there.

**A mistake that a weakened variant found.** The first rename model let the coordinator time out while it waited inside an
`atomic` block. That branch was always enabled, so the coordinator never blocked and spent the fault budget at once. No other
fault was ever tried, and the search passed. It showed only because `REPEATED_PREPARE_WAITS` passed too, with exactly the same
number of states.

Neither model found a bug in the protocol. The rename model first had the validation that waits at every intent, and a ring of
4 took 671,213 states. With the search along pending parents, whose reads have any order, that ring was stopped unfinished
after 13 million states, so the largest ring checked has 3 moves.

## The fuzzer

| Option | Verdict |
| --- | --- |
| A preset with `-fsanitize=fuzzer-no-link` | A further build of the whole tree |
| That option in the `asan` preset | Every comparison becomes a call, also in the simulator. Not measured |
| Only edge counters, in the decoding layers of the `asan` preset | Chosen |

Without traced comparisons libFuzzer cannot guess constants, so an input is a list of choices and not a serialized message.
Messages are filled by reflection, which covers new fields without a change, with ids that earlier replies contained.

Four targets have no planted bug in the tree. Each detected a temporary defect within its number of runs in CI: a large frame
delivered one byte early, a repeated call id, a handle whose version is not checked, and a short chunk read without a defect.
`no-generation-check` is not a test of the fuzzer: two seeds detected it, but a third ended in an endless run, apparently
`resolve_paths` repeating reads that take no virtual time on a single server.
