# An extended attribute overtook buffered writes

Found by an independent tester (a model).

**Symptom.** Another client saw `user.complete` on an empty file.

**Cause.** `set_xattr` and `remove_xattr` did not drain the file.

**Fix.** They do.

**Test.** `ExtendedAttributeFollowsBufferedWrites`.

**Cost.** The wait for those writes.
