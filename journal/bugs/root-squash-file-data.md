# With root squash, group members could not use root's files

Found by an independent tester (a model).

**Symptom.** `read` and `close` gave `EACCES`, and mapped stores were lost.

**Cause.** Servers check each access to such a file. The mount sent no supplementary groups, and a write-back ran as
root.

**Fix.** Reads and writes use the credentials that permitted the `open`. Reading the groups for each `READ` would let
read-ahead deadlock the daemon.

**Test.** `GroupMemberUsesAFileOfRootWithRootSquash`.

**Cost.** A store through a mapping by a user other than root now clears setuid and setgid.
