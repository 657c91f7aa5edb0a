# fsspec listings omitted files without an error

Found by an independent tester (a model).

**Symptom.** One entry of another project hid its directory from `glob`. pyarrow skipped linked parts of a data set. zarr 2 read zeros in an outage.

**Cause.** `walk` skipped a directory after any `EACCES`. Links had the type `other`. zarr asks `cat` to omit every error.

**Fix.** An inaccessible entry is listed with its name and type. An unreadable directory raises, and so does a link in the listing that pyarrow uses.
Entering linked directories was rejected, because callers delete what `find` returns. `on_error` of `cat` covers only absent files.

**Test.** `test_inaccessible_entry_is_listed_and_never_skipped`, `test_data_set_listing_omits_no_linked_part`,
`test_outage_is_an_error_and_not_an_absence`.
