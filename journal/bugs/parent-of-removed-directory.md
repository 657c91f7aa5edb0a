# `..` of a moved and removed directory was its old parent

Found by an independent tester (a model): a job wrote `../status` to `queue` after another mount had moved its directory to `done` and removed it.

## Cause

The daemon corrects a dentry from the directory's parent link, and the servers erased that link at the removal.

## Fix

With feature version 4, a removed directory's record keeps the parent and loses only the name. Only a `GetParentRequest` with `includes_removed` shows it, so
earlier clients see no change. If it differs from the dentry's parent, the daemon moves the dentry there under a temporary name, and unhashes it.
If that fails, as below a directory that this kernel has marked as deleted, `..` gives `ESTALE`.

Refusing `..` in every removed directory was rejected, because concurrent `rm -rf` commands open it.

## Test

`MountLastParentTest`. Each `GETATTR` of a removed directory costs one more request. Not measured.
