# `fs find --delete` kept some hard links of an old file

**Symptom.** On an idle tree, `--older-than --delete` reported `it keeps changing` for some of a file's 40 names.

**Cause.** Each removal requires the change time that the command has read, and each unlink advances it. The concurrent unlinks of one file failed each other, until some had used their 16 attempts.

**Fix.** A mutex for each file with several names serializes its conditional removals.

**Test.** `TreeWalkTest.DeletionByAgeRemovesEveryNameOfAFileWithManyHardLinks`.
