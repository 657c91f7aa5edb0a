# Bugs found by reviewing the fixes

## Lost servers deposed the survivor of a forced recovery

- **Symptom.** Found by reading. Two servers that were declared lost restarted before the map reflected the recovery, and took the group
  over with the discarded history. That loses writes that were acknowledged after the recovery.
- **Cause.** Only the jump of the term separated the two histories. The survivor's refusal of an old request told the lost servers that
  term. As a majority of their own membership they elected a leader in the next one, and a node follows any leader of a later term.
- **Fix.** Messages carry the recovery term. Requests with an earlier one are refused, and the refusal stops their sender from leading and
  campaigning. `DroppedVotersNeitherDeposeTheSurvivorNorKeepServing` fails without it.
- **Why tests missed it.** The lost servers returned only after the map had dropped them, when the survivor has no link to them.

## Reads of an unavailable partition accumulated

- **Symptom.** Found by reading. With more than one batch of ancestors in an unavailable partition, the queue of `AncestorSearch` grew for
  as long as the outage lasted.
- **Cause.** Each retry of a rename appended its objects again, while one batch left the queue per request timeout.
- **Fix.** A failed read also fails every queued batch but the last. See `ReadsOfAnUnavailablePartitionDoNotAccumulate`.
- **Why tests missed it.** None combines thousands of renames with an outage.

## A `FORGET` could erase a node that a reply was about to name

- **Symptom.** Found by reading, and not reproduced. The kernel would hold an alias that names no object, or a node without its pin.
- **Cause.** A lookup chose and pinned its node, but the reference was counted when the reply was sent, one deferred callback later. A busy
  event loop reads upcalls between two such callbacks.
- **Fix.** The reference is counted when the handler returns.
- **Why tests missed it.** It needs the node's last `FORGET` at the end of a full drain of the loop. No test on a real mount can schedule that.
  `UpcallTest` now passes both upcalls to libfuse without running the loop in between.
