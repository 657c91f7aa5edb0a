# A removal waited for space without saying so

**Found by** an independent tester (a model).

**Symptom.** `remove-server` waited without end, and `status` reported a healthy cluster.

**Cause.** The planner starts no move to a server that lacks space for the replica. Such a server need not be full, and the commands
did not know the planner's reason.

**Fix.** The commands run the planner on their own poll. If no move is pending and some wait for space, `status` reports `full` with
that problem, and `remove-server` exits 4 after 10 s. The removal stays stored. A refusal at the start would miss a disk that fills later.

**Test.** `RemovalWithoutSpaceTest`.

**Cost.** Up to three planner runs per `status`. Not measured.
