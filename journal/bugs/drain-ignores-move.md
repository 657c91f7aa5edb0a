# Two drains shared a group through a move

Found by an independent tester (a model).

**Symptom.** While a replica moved to one server, that server and another member of the group were both drained. The move
finished, and stopping the two cost the group its majority.

**Cause.** The drain checked only the current voters, and the move's target was still a learner.

**Fix.** It also checks the voters after the move's addition, after its removal, and after its cancellation. A new move never
has a drained target.

**Tests.** `CountsTheTargetOfAMoveAsAVoter`, `CountsTheSourceOfAMoveThatCanBeCancelled`.

**Cost.** A drain may have to wait for a move, such as one that replaces a dead server's replica with one on the drained server.
