# A descriptor on a squashed mount lacked its groups

**Found by** an independent tester (a model).

**Symptom.** After root gave its file to a supplementary group of the opener, `read` and `write` gave `EACCES`.

**Cause.** The descriptor kept only the group that its open had needed, but with such a key the servers check each use of a file of root.

**Fix.** It keeps all groups of the opener. That is not possible for a caller in another PID namespace.

**Test.** `SquashedDescriptorHasTheOpenersGroups`.
