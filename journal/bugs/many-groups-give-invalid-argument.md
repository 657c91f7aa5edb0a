# Over 1,024 groups gave "invalid argument"

**Found by** an independent tester (a model).

**Symptom.** Every `fs` command of such a user failed without naming a cause.

**Cause.** The client sent all groups, and servers refuse more than 1,024.

**Fix.** The commands and the C API name the limit. They still refuse: unlike a mount, they have no kernel that checks the omitted groups, and an entry may deny one of those.

**Test.** `ErrorNamesTheLimitOfGroups`.
