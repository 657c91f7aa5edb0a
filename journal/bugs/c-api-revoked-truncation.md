# A revoked file of the C API could truncate the output of its rerun

Found by an independent tester (a model).

**Symptom.** Writes and syncs gave `EIO`, but `tetherfs_truncate_file` cut the published file to 5 bytes.

**Cause.** It changed the size by the object id, without asking its `File`.

**Fix.** It calls `prepare_truncation` first, as a mount does.

**Test.** `test_revoked_file_cannot_truncate_the_output_of_its_rerun`.
