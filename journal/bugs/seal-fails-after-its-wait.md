# A seal waited for a close, and then failed with part of the tree sealed

**Found by** an independent tester (a model).

**Symptom.** A job wrote its last line and closed its log while `fs seal` waited for that. The command sealed the other files and exited with 1.

**Cause.** Each seal requires the change time that the check has read, and the check read it before the wait.

**Fix.** A check that has waited is repeated from the top. If four checks wait, the command fails and seals nothing.

A first version also waited for a file with unstored writes. A tester showed that it then sealed a running job's tree in the gap between two of its outputs, in 8 of 8 runs. Unstored writes again refuse the seal at once.

**Cost.** A tree with a file that was just closed is read twice.

**Tests.** `ChangeAndCloseDuringTheWaitPrecedeTheSeal`, `WriteDuringTheWaitSealsNothing`.
