# The link of an unnamed file gave `EXDEV` in its own directory

An independent tester (a model) opened a file with `O_TMPFILE`, created a project with a quota around it, and could not link it. No retag reaches a file without a name, so the link seemed to cross the quota.

The first link now moves the file like a rename, and fails only if its bytes exceed the quota. It needs feature version 6.

Test: `TrashTest.UnnamedFileFromBeforeItsProjectIsLinkedWithinTheQuota`.
