# A forced recovery deleted chunks that a repeated one needed

**Found by** an independent tester (a model).

**Symptom.** The operator recovers from an old backup, and repeats the recovery with the newest logs. The files are back, but their data is gone, although `--fragment-collection` was never turned on.

**Cause.** Only fragments and confirmed chunks waited for that command. The collector deleted the unconfirmed chunks that the recovered partition did not reference. Each replica of a recovered chunk group deleted its unlisted files,
because the new term's watermark is above them all.

**Fix.** One rule, in `src/chunk/retention.h`, keeps whatever a recovered group does not mention and may predate its recovery. It also covers the files of a former replica.

**Cost.** Until the operator runs the command, the chunks of abandoned writes to a recovered partition keep their space too, unless their chunk group was recovered with it.

**Test.** `BetterLogTest`.
