# `usage` counted removed files and FIFOs that no process had open

Found by an independent tester (a model).

**Symptom.** A removed object stopped counting, and counted again 1.75 grace periods later. A FIFO could count forever.

**Cause.** The collector requeues an orphan whenever freeing it *may* be unsafe, and every requeuing charged it. That happened to closed objects in four ways:

| Reason for the requeuing | Why nothing was open |
| --- | --- |
| A client's set of open objects had not expired | A client that exits, or closes its last object in a partition, just stops reporting. Its next new set even renewed the old one |
| A mount reported a FIFO | The kernel sends no `OPEN` for a FIFO, so a mount reports it from its lookup to its `FORGET`, which a remote removal does not cause |
| The partition of a replacing file was down, or a sealed tree was being purged | Neither involves a client |
| A new leader got one report for an inherited orphan | The file could be closed a second later |

**Fix.** Keeping and charging are separate decisions. At each timeout of a regular file, the leader logs whether a current report lists it, which starts or ends its charge.
A final report from a closing client would have covered only part of the first row.

**Tests.** `OrphanUsageTest`.

**Cost.** An open, removed file does not count if its client is out of contact at a timeout, until its next write or timeout.
