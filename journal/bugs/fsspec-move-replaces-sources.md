# fsspec `mv` destroyed sources with one base name

Found by an independent tester (a model).

**Symptom.** `mv("/staging/*/calls.vcf", "/final/")` left one of three files. `mv("run.tmp/", "run/")` gave `run/run.tmp`.

**Cause.** Each source was renamed to its base name in the target, and a target with a trailing slash was always created first.

**Fix.** All targets are chosen before the first rename, as by the `copy` of fsspec. A plan in which one source replaces another is refused, by the
identity of the directories. That costs three lookups per source.

**Test.** `test_move_of_a_pattern_keeps_relative_paths`, `test_move_never_replaces_one_of_its_sources`, `test_move_to_an_absent_directory`.
