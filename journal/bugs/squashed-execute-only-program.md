# Root's execute-only program gave `EACCES` with root squash

Found by an independent tester (a model), with a program of mode 0711.

## Cause

For a root-squashed key, the server required read permission for each read of root's files, also for those that load a program.

## Fix

Execute permission suffices for a read through a descriptor. `open` for reading and a read by handle are still refused. A host that may run a program can
therefore read it, which no server can prevent.

## Test

`ExecuteOnlyProgramOfRootRunsWithRootSquash`. No cost is expected, and none was measured.
