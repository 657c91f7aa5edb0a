# Freeing orphans across changes of leader

**Problem.** Only the leader knows which files clients have reported as open, so each new leader waited the whole 1.75 grace periods again.
A partition that changed its leader more often than every 9 minutes never freed a deleted file.

| Option | Why not |
| --- | --- |
| Compare wall-clock times of removal | A clock jump or an outage frees a file that is open |
| Replicate every client's set of open files | One entry per client and partition every 100 s, also while nothing is deleted |
| Let followers keep the reports in memory | A rolling restart, the usual cause of such changes, erases them |
| Scan the orphan queue for open files at every period | Multiplies the scans under a stable leader, which needs none |

**Chosen.** Only inherited orphans need replicated state. They form a cohort: a queue index and the time that leaders have spent receiving reports
since. A report of a member is answered only after the member has been requeued in the log. Answering first would lose a report to a crash, and a client that
is in contact once per grace period could then lose its file. A stable leader adds no entry.

The time is logged after 1, 2, 4 s and so on, up to a sixteenth of the timeout, so a term loses at most half of its time. A file that misses one cohort joins
the next, which bounds the delay at four timeouts. A cohort has at most about 524,000 members, to bound the leader's memory.

Chunks that no file references had the same flaw. Fencing them is always safe, so each replica of a chunk group now keeps that timer, whether or not it leads.

**Tested.** With a new leader every third of a grace period, `OrphanIsFreedAlthoughLeadersKeepChanging` and `ReportToOneLeaderProtectsAnOrphanUnderItsSuccessors` pass.
Without the requeuing the second fails, and without the logged time both do.
