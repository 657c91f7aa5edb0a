# `syncfs` missed the mappings of a file in the page cache

**Symptom.** With `--page-cache`, `syncfs` returned 0 without storing the modified pages of a shared mapping. An independent tester (a model) found it.

**Cause.** The sync barrier selected files by the baselines of the mount's own inode. Those of such a mapping belong to the page inode.

**Fix.** `list_modified_files` checks both.

**Test.** `SyncfsStoresTheModifiedPages`.
