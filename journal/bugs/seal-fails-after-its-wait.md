# A seal waited for a close, and then failed with part of the tree sealed

**Found by** an independent tester (a model).

**Symptom.** A job wrote its last line and closed its log while `fs seal` waited for that. The command sealed the other files and exited with 1. If the file had unstored writes, it failed without the documented wait.

**Cause.** Each seal requires the change time that the check has read, and the check read it before the wait. A registration ended the wait at once.

**Fix.** A check that has waited is repeated from the top. If four checks wait, the command fails and seals nothing. The wait also covers the registration of a file that has a live fence.

**Cost.** A tree with a file that was just closed is read twice. The refusal of a file with unstored writes takes 15 s.

**Test.** `WriteAndCloseDuringTheWaitPrecedeTheSeal`.
