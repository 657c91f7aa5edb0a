# `fs import` removed the temporary files of a running import of release 0.2.0

Named by an independent tester (a model), from the code.

**Symptom.** The earlier release's import would fail at its rename, if both had the same target directory.

**Cause.** Names of the earlier form do not show their source, so all were removed.

**Fix.** An import computes the earlier name for each entry of its own source, and removes only those.

**Cost.** The earlier release's partial file stays if its source has changed since.

**Test.** `RemovesAPartialFileOfAnEarlierReleaseOnlyIfItIsOfTheSameSource`.
