# A successful click command lost its outputs with status 0

Found by an independent tester (a model). It was a regression of [the fix for `ExitStack.close`](fsspec-exception-publishes.md#the-context-managers-of-contextlib).

**Symptom.** A command of click 8.1 or typer that gave an output to `ctx.with_resource` exited with 0, and the path kept its old content.
So did a program whose own `__exit__` closed a file and suppressed the exception.

**Cause.** click 8.1 raises `Exit(0)` after every successful command, and calls `ExitStack.close` meanwhile. The package took that for a failure, discarded the output,
and reported it only by raising the same exception again, which click expected.

**Fix.** An `Exit` whose traceback has only click's `main` and `exit` shows that the command has returned, so it is ignored and the outputs are published.
A discard that the program may take for a success now keeps its registration, which gives a warning and status 120 until the path is published or removed:

| Discard | Counts as a loss |
| --- | --- |
| The output's own `__exit__` receives the exception | For `GeneratorExit`, `StopIteration`, `SystemExit(0)` and click's `Exit(0)`. That now includes publications and [transactions](fsspec-transaction-loses-files.md) |
| Another `__exit__` receives it and calls `close` | Also if its bytecode can return a true value |
| `close` or `ExitStack.close` raises it again | Unless its class denotes a failure (`is_failure`) |

Counting every inferred discard was rejected. A program that closes in `finally`, as pandas' `to_parquet` does, catches an error and retries under another temporary name would exit with 120.

**Cost.** Such a program does exit with 120 if its exception's class is not recognized as a failure, unless it calls `discard` or `rm`. So does one that abandons a publication or a transaction with `sys.exit(0)`.

**Open.** An error class that ends a successful writer, such as `IndexError` at the end of its input, discards without a report if an outer frame catches it. The output's own `with` block does the same.

**Tests.** `test_click_command_*`, `test_close_during_control_flow_fails_the_process`, `test_close_in_an_exit_that_may_suppress_fails_the_process`, and against false reports
`test_retry_ends_the_loss` and `test_caught_failure_is_no_loss`. Expected to fail: `test_known_issue_error_that_ends_the_input_keeps_the_output`.
