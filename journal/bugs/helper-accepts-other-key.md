# The mount helper took another key's mount for its own

**Found by** an independent tester (a model).

**Symptom.** `mount -t tetherfs` with one project's key succeeded on a mountpoint that showed another project. A repeated mount of a directory with `#` in its name failed.

**Cause.** It compared only the source, whose path starts at the key's root. The kernel escapes `#` in a source, and `getmntent` does not decode that.

**Fix.** The daemon reports its key's restrictions in the attribute `system.tetherfs.key`, and the helper compares them. A daemon of an earlier release counts as unrestricted, so that `mount -a` keeps working during an upgrade. The helper decodes `#`.

**Test.** `RefusesTheMountOfAKeyWithOtherRestrictions` and `PathInTheSourceAddsNoOption`.
