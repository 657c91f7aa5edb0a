# A repeated fsspec `rm` removed another file

Found by an independent tester (a model).

**Symptom.** The second `rm("reads[1].fastq")` removed `reads1.fastq`.

**Cause.** A path was a name if it existed, and a pattern otherwise.

**Fix.** The form of the argument alone decides. A single path with `*` is a pattern, and is refused if it exists as a name. Everything else, including each item of a list, is a name.
A first fix also took `?` for a pattern, and accepted an existing name that matched nothing else, so the fault remained for those names.

**Cost.** A pattern without `*`, or in a list, raises `FileNotFoundError`, and needs `glob` first.

**Test.** `test_repeated_removal_removes_no_other_file`, `test_removal_refuses_a_name_that_is_also_a_pattern`.
