# Over 1,024 groups gave "invalid argument"

**Found by** an independent tester (a model).

**Symptom.** Every `fs` command of such a user failed without naming a cause.

**Cause.** The client sent all groups, and servers refuse more than 1,024.

**Fix.** Servers accept Linux's limit of 65,536. Unlike a mount, the commands and the library have no kernel that checks omitted groups, so they send all.

**Cost.** Each request and logged mutation of such a user has up to 5 bytes per group. Servers of an earlier release still refuse them.

**Tests.** `CommandAcceptsAUserWithThousandsOfGroups`, `test_last_of_65536_groups_grants_access`.
