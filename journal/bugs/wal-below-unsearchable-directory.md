# SQLite's WAL mode failed below an unsearchable directory with root squash

Found by an independent tester (a model): in a bind mount, the only user of a database got `locking protocol`.

## Cause

`WalIndexGuard` found the index's directory by its path from the root, as the caller or as root. Neither could search one ancestor.

## Fix

After that refusal, the guard takes the directory from the daemon's model of the kernel's dentries, and confirms with one lookup that it has the index.
Searching each ancestor as its owner would fail for those of root.

## Test

`WalIndexBelowAnUnsearchableDirectoryAdmitsOneMount`. Only a refused search costs one more lookup. Not measured.
