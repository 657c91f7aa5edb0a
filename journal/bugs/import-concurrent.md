# Concurrent imports failed each other

Found by an independent tester (a model).

**Symptom.** One import removed the temporary files of another. Imports with a common missing parent gave "name exists".

**Cause.** Every temporary name counted as that of an earlier run, and a creation that lost a race was not followed by a lookup.

**Fix.** A temporary name has hashes of the source directory and of the entry name, and an import removes only those that match its source.
An existing directory is looked up.

**Test.** `KeepsTheTemporaryFileOfAnotherSource`, `ConcurrentImportsCreateTheirCommonAncestors`.
