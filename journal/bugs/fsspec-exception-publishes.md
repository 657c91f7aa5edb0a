# An exception in `to_csv` replaced a file with a partial one

Found by an independent tester (a model).

**Symptom.** pandas and `fsspec.open` published what had been written before an exception.

**Cause.** They close the file without passing the exception on.

**Fix.** A `close` during a new exception [discards the file](../python-client.md#how-an-fsspec-output-ends). A program that closes a complete file
in an `except` clause now gets that exception again.

**Test.** `test_exception_discards_all_open_files`, `test_exception_in_pandas_keeps_the_old_file`, `test_close_in_an_except_clause_raises`.

## The context managers of contextlib

An independent tester (a model) then showed two faults of that fix.

| Trigger | Effect |
| --- | --- |
| A `@contextmanager` or an `ExitStack` handles an exception inside the block of `fsspec.open` | The complete output was discarded, with exit status 0 |
| An inner context of an `ExitStack` raises in its exit | The partial output was published |

**Cause.** `close` used `sys.exc_info()`. In those context managers it keeps a suppressed exception, and lacks one that an earlier callback has raised.

**Fix.** The arguments of fsspec's `__exit__` decide for its own file. For any other `close`, both the innermost `__exit__` call's exception and `sys.exc_info()` discard the file.
That is silent only if this `__exit__` has received the exception, and no generator lies between the two calls. Otherwise `close` raises it.

**Cost.** A direct `close` in a context manager that has suppressed the exception raises it again, as in an `except` clause.

**Tests.** `test_exception_that_a_generator_handles_inside_the_block_is_no_failure`, `test_exception_that_an_exit_stack_suppresses_is_no_failure`, `test_discard_after_a_suppressed_exception_is_reported`,
`test_exception_from_an_inner_exit_of_an_exit_stack_discards`. They pass on Python 3.10, 3.11 and 3.13.
