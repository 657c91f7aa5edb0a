# A caller in another PID namespace lost its supplementary groups

Found by an independent tester (a model): `touch` in a directory with mode 0770 gave `EACCES` to a member of its group.

## Cause

The kernel sends the thread id 0 for such a caller, so the daemon read no groups from `/proc`, and the server refused what the kernel had permitted.

## Fix

With `default_permissions`, an upcall proves that the kernel's check passed. If that check fails for a non-member, the request gets the inode's group.
`setattr_prepare` likewise proves the membership of a new group, and of the present one if setgid survives. The kernel has not checked a file that
`CREATE` finds, so a refusal of that is `ESTALE`, and the repeated call checks it.

| Rejected | Reason |
| --- | --- |
| `FUSE_CREATE_SUPP_GROUP` | It covers only creations, from Linux 6.3 on |
| Adding the group of every operand | The servers would admit a non-member after a `chmod`, and keep setgid for one |

A member still loses setgid when it creates, writes or truncates a file, if the upcall implies no group. Another tester (a model) showed that, and
`KnownIssueImpliedGroupTest` expects it. By reading, a call that races a change of its operand's permissions can get `EACCES`, because the daemon does not know which ones the kernel used.

## Test

`MountImpliedGroupTest`. The cost is one hash lookup in place of a failed `open`. Not measured.
