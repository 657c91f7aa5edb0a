# A repeated fsspec `rm` removed another file

Found by an independent tester (a model).

**Symptom.** The second `rm("reads[1].fastq")` removed `reads1.fastq`.

**Cause.** A path was a name if it existed, and a pattern otherwise.

**Fix.** Only `*` and `?` make a pattern for `rm` and `mv`, and a path that both exists and matches others is refused. A pattern with only `[` now
raises `FileNotFoundError`, and needs `glob` first.

**Test.** `test_repeated_removal_removes_no_other_file`, `test_removal_refuses_a_name_that_is_also_a_pattern`.
