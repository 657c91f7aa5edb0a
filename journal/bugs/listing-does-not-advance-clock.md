# A listing showed times that were later than its response's

Found by reading the code, and reproduced in a unit test.

**Symptom.** A leader whose clock was 30 s behind answered `lookup_entries` with a time before that of a listed file. The client's next
output could then be older than that file.

**Cause.** A leader advances its clock past the objects that a query reads, but a listing reads attributes directly. It matters only
if the leader has not applied the file's last change since its start.

**Failed fix.** Advancing the clock past each listed change time was tried and undone. It let every listing trigger
[a worse bug](future-change-time-advances-clock.md), which needs no restart.

**Fix.** That of the worse bug: a new leader observes the time in its partition's header.

**Test.** `ResponseTimeFollowsAListedChangeTimeAfterARestart`.
