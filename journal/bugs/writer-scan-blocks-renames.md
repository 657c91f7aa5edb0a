# Many written files, or one with many links, blocked unrelated renames

**Symptom.** With 200,000 marked files at depth 30, the rename of a large directory blocked event loops and caused elections. One marked file with links in over 512 directories blocked it for good. Independent testers (models) found both.

**Cause.** The scan followed each file's path again, without yielding. It never located a file with that many links, whose mark then restarted it.

**Fix.** The scan confirms each directory once, yields after 4,096 steps, and lists every link. Its reply can thus have one id per link of a file.

**Test.** `MarkedFileWithManyLinksBlocksNoOtherDirectory`. No test asserts the time of an iteration.
