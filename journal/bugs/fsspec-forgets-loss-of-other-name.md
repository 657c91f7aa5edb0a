# A change of `a` ended the loss of `tmp_a`

Found by an independent tester (a model).

**Symptom.** A process dropped the fsspec output `tmp_a`, moved another file onto `a`, and exited with 0.

**Cause.** DuckDB writes the replacement of `a` as `tmp_a`, so `rm` and `mv` ended the losses of both names, whoever had opened them.

**Fix.** Only an output that DuckDB has opened has the second name.

**Tests.** `test_change_of_another_name_ends_no_loss`, `test_removal_of_the_target_ends_the_loss_of_its_duckdb_replacement`.

**Cost.** None.
