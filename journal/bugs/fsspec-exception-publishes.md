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

**Fix.** Both the innermost `__exit__` call's exception and `sys.exc_info()` discard the file.
That is silent only if this `__exit__` has received the exception, and no generator lies between the two calls. Otherwise `close` raises it.

A first version published if fsspec's `__exit__` had received `None`. An independent tester (a model) showed that `ExitStack.close` passes `None` during a failure too, which published a partial file. That rule was removed.
Another found the same for `file_system.open`, and it held for a transaction and `Client.publish` too. Their `__exit__` now looks for a current exception if `ExitStack.close` has called it, and then discards and raises (`test_exit_stack_that_is_closed_*`).
A third showed that raising `SystemExit(0)` or `GeneratorExit` again reported nothing, so those give `ECANCELED`, and that the search must pass the generator of a `@contextmanager`.
A fourth showed that it still stopped at an `@asynccontextmanager` and at a class that delegates `__exit__`, which published a partial file. It now covers the whole stack (`test_exit_stack_*close_discards_through_*`).
That tester also found [discards that nothing reported](python-discard-taken-for-success.md).
A fifth showed that the search then matched a `with` block that began inside a callback of `ExitStack.close`, and discarded its complete output for a handled exception.
A stack that was already closing at the `open` no longer counts (`test_handled_exception_in_a_callback_of_exit_stack_close_is_no_failure`).

**Open.** In the first case the complete output is still discarded, but `close` now raises the handled exception again, as in an `except` clause. The `with` block of `file_system.open` publishes it.
`ExitStack.close` still publishes if no exception is being handled: as the callback of a stack whose earlier callback has raised, and in `ctx.exit(1)` of click 8.2 and later, which closes before it raises.

**Tests.** `test_exit_without_arguments_during_an_exception_discards`, `test_discard_after_a_suppressed_exception_is_reported`,
`test_exception_from_an_inner_exit_of_an_exit_stack_discards`. Expected to fail: the two tests whose names end in `is_no_failure`,
`test_known_issue_exit_stack_that_is_closed_by_a_failed_one_discards` and `test_known_issue_failed_exit_of_a_click_context_discards`.
