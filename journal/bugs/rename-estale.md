# `rename` gave `ESTALE` although its operands were usable

The kernel repeats a call once. The daemon spent that repetition whenever it was unsure about an operand. It now does so only for a change that it has observed.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A directory rename failed during two takeovers in the black-box test | The successor did not know that the target's lookup had found nothing. It required the directory that had last had that name, and the servers refused | The state file has each thread's operands, refusals and call signature. That hash no longer has a seed per process |
| A rename between a file and a directory failed while another mount kept exchanging them | One comparison had to show that both types held at one instant | The daemon reads both names in turn until one pair does |

## Checks

A script delayed each reply by 3 ms, and killed the daemon once in each `vfs_rename`, before its `RENAME`. Before the fix, the kernel repeated 43 of 47 calls, and 3 failed.
Afterwards it repeated none of 60. `RenameComparesTheTypesOfOneInstant` accepts no `ESTALE` again.
