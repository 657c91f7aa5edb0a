# One file with too many extended attributes ended every import

Found by an independent tester (a model).

**Symptom.** The import reported "no space left" on an empty cluster.

**Cause.** The limit of a file and a full cluster give the same error, which was fatal.

**Fix.** That error of an extended attribute fails only its entry.

**Test.** `LimitOfExtendedAttributesFailsOnlyItsEntry`.
