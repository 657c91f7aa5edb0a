# A restore published what another attempt had staged

An independent tester (a model) repeated a failed restore with a narrower range, and got the version that it had excluded, beside a partial file. Two restores at once left partial files in the published tree.
All attempts built in one staged directory, and none compared its entries with the plan.

Each attempt now builds a tree of its own inside a private container. It first renames the other trees there, so that their restores cannot publish them. It moves over each file that equals its
source in attributes, extended attributes and bytes, and removes the rest. The container keeps a directory that another user has renamed to the staging name from being emptied.

The first fix compared neither ACLs nor extended attributes, and a reviewer (a model) got those of another version.
`ResumedRestoreKeepsNoExtendedAttributeOfAnotherVersion` tests that.

A resumed restore now reads the files that it keeps. Of two concurrent restores, one may fail.

The same tester found that `--to` put the entries of an existing private directory into the copy of an older, public one. The existing directory now competes as one more version of its name.

Tests: `RestoreOfAnotherRangeTakesNothingWrongFromAFailedAttempt`, `FailedAttemptIsRemovedOnceItsNameExists`, `ConcurrentRestoresPublishOneExactTree` and `CopyOfADirectoryHasTheEntriesOfOneVersion` in `TrashTest`.
