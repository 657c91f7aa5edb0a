# A blocked change followed a delayed acknowledgement into a rerun's output

Found by an independent tester (a model).

**Symptom.** A mount's outgoing packets were lost for 6 s. A rerun truncated the file, and the first job then began a change, which blocked. The change altered the published output.

**Cause.** The callback arrived on the pending poll and found no running change. Its acknowledgement waited in the connection, and so did the later change. After the outage the acknowledgement released the truncation first.
The mount also repeated the acknowledgement in later polls, without a new wait.

**Fix.** The mount lists such an acknowledgement in one poll only, and the leader repeats a callback whose answer it has missed. With only that, the test still failed, because that poll can itself arrive late.
So if the first round of callbacks takes 2 s or more, the leader runs a second, which awaits the blocked change. That costs such a truncation one more round trip.

**Open.** The second round is not repeated, because holders whose changes are always slow would starve the truncation. A change can still be overtaken if a second outage delays that round's acknowledgement, or if the outage is under 2 s.
`specs/fences.pml` covers a lost acknowledgement (`ACKNOWLEDGEMENT_IS_REPEATED`), but not a delayed one or the second round.

**Test.** `FencedChangeTest.CallThatFollowsALostAcknowledgementPrecedesTheRerun`.
