# `ESTALE` for a live directory, and a deadlock with 32-bit calls

Found by two independent testers (models).

## Symptoms

- While another mount moved a job's directory, `fstat` on a descriptor of its old parent gave `ESTALE`: 294 of 1,974 calls.
- A 32-bit `unlinkat` in that directory blocked every cross-directory rename of the mount for ever.

## Cause

The daemon holds the `GETATTR` of a moved directory until it has moved the dentry, unless the caller has a lock that the move needs. It guessed
that from the order of upcalls and the system call's number. After a guess, it took the thread's next `GETATTR` of the old parent for `..`,
even in a later call. And the i386 number of `unlinkat` is that of a lock-free call on x86-64, for which it waited without a limit.

## Fix

`/proc/TID/stack` replaces the guess. The kernel follows `..` only in `link_path_walk`, and holds no directory lock there. With that frame the
caller waits for the move. Without it, the `GETATTR` precedes no `..`, and nothing is noted. The stack also shows a 32-bit entry.

A daemon without `CAP_SYS_ADMIN` cannot read stacks and still guesses. Its note now ends with the call, as in
[link-wrong-file.md](link-wrong-file.md). It recognizes a 32-bit process by its stack pointer and program counter, and waits at most 60 s.

## Tests

`DescriptorOfTheOldParentWorksAfterACallInAMovedDirectory`, `UnlinkWithA32BitCallInAMovingDirectoryCausesNoDeadlock`,
`NumberOfA32BitProcessIsUnknown`.

## Cost

The first call in a moved directory waits for the mount's rename lock, where a mutation gave up after 10 ms. Not measured.
