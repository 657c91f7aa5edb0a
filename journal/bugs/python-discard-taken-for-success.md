# A successful click command lost its outputs with status 0

Found by an independent tester (a model). It was a regression of [the fix for `ExitStack.close`](fsspec-exception-publishes.md#the-context-managers-of-contextlib).

**Symptom.** A command of click 8.1 or typer that gave an output to `ctx.with_resource` exited with 0, and the path kept its old content.
So did a program whose own `__exit__` closed a file and suppressed the exception.

**Cause.** click 8.1 raises `Exit(0)` after every successful command, and calls `ExitStack.close` meanwhile. The package took that for a failure, discarded the output,
and reported it only by raising the same exception again, which click expected.

**Fix.** An `Exit` whose traceback has only click's `main` and `exit` shows that the command has returned, so it is ignored and the outputs are published.
A discard during `GeneratorExit`, `StopIteration`, `SystemExit(0)` or another `Exit(0)` keeps its registration, which gives a warning and status 120 until the path is published or removed.
That includes publications and [transactions](fsspec-transaction-loses-files.md). Any other exception is a failure. If `close` or `ExitStack.close` only infers it, the discard gives a warning.

Counting every inferred discard as a loss was rejected. A program that closes in `finally`, as pandas' `to_parquet` does, catches an error and retries under another temporary name would exit with 120.

**Cost.** A program that abandons a publication or a transaction with `sys.exit(0)` exits with 120.

## Faults of the first version

Another independent tester (a model) found these.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| On Python 3.15, every caught exception in an `fsspec.open` block gave status 120 | The package disassembled `__exit__` to see whether it could suppress the exception, and 3.15 has a new instruction for `None` | Removed | `test_close_in_the_exit_of_a_class_gives_a_warning` |
| So did a caught `TimeoutExpired` or `EOFError` behind a `TextIOWrapper` | Failures were told from control flow by the name of their class | Removed | `test_caught_failure_of_any_class_is_no_loss`, `test_close_during_control_flow_gives_a_warning` |
| The `--help` of a subcommand failed and left an `.unpublished` file | Its `Exit(0)` counted as the end of a writer | An `Exit` from `parse_args` is a plain discard | `test_help_of_a_click_subcommand_is_no_loss` |
| A command of rich-click did not publish | It overrides `main` | Its frames count as click's | `test_click_command_that_returns_publishes` |

**Open.** An exception that ends a successful writer, such as `IndexError` or `EOFError` at the end of its input, discards with status 0 if an outer frame catches it.
A `with` block that receives it gives no warning. Nothing distinguishes it from a failure, and both attempts above failed correct programs.

**Other tests.** `test_click_command_that_exits_early_fails_the_process`, `test_retry_ends_the_loss` and `test_caught_failure_is_no_loss`.
Expected to fail: `test_known_issue_error_that_ends_the_input_keeps_the_output`.
