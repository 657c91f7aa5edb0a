# The C API and the Python package

Analysis code in Python needs publication and handles on hosts where it cannot mount, such as notebooks and containers.

| Question | Choice | Rejected |
| --- | --- | --- |
| Binding | ctypes over a C API. One pure Python package serves every interpreter, and each call releases the interpreter lock | pybind11 needs a build per Python version, with Clang 19 and Debian's Abseil |
| Addressing in C | Paths and handle texts. One call passes to the client's thread once, and walks there | Object ids would make every language repeat the walk, with one thread handoff per component |
| Absolute symbolic links | `EXDEV` | Resolving them from the file system's root can open another file than a mount does |
| Publication | An object beside the file, so a wrapper such as `gzip` may close the file first. A failed write fails the commit even if the caller ignored it | Committing in `close` publishes when an exception unwinds |
| Fork | Inherited objects give `ECHILD` and are never freed. Python's client connects again | The child lacks the client's thread, so a call would wait for ever |

Reading fsspec's base class showed defaults that give wrong answers, so they are replaced:

- `exists`, `isfile` and `isdir` return false for any exception, and `walk` skips a directory that it cannot list. In an outage, `glob` would return nothing.
- `mv` copies and then deletes, which is not atomic and makes handles stale.
- Recursive `rm` descends into a symbolic link that is its argument, and treats an existing name with `[` as a pattern.
- `AbstractBufferedFile` fetches each block by path, so a reader could mix two published versions. The files here keep their object.

## How an fsspec output ends

`OpenFile.__exit__` and `TextIOWrapper` pass no exception on, and DuckDB drops some complete files without closing them. The first release
published on every `close`, so an exception in pandas replaced a good file, and DuckDB's exports succeeded without a file.

A second design inferred from the call frames whether a dropped file was complete. [It published partial files](bugs/fsspec-guessed-completeness.md),
and no such design can work: DuckDB 1.5.1 makes the same calls for a failed compressed `COPY` as for a successful one, the gzip trailer included.
A failed `pickle.dump` drops its argument at the same instruction as a successful one. The rule is now that **only a `close` publishes**.

| Case | Result | Reason |
| --- | --- | --- |
| `close` while a new exception is handled | Discarded | `sys.exc_info` shows it through any wrapper. For `fsspec.open` and `ExitStack`, the [arguments of `__exit__`](bugs/fsspec-exception-publishes.md#the-context-managers-of-contextlib) do |
| The same, outside an `__exit__` that has received the exception | Also raises it again | An `except` clause could continue. In `finally` it changes nothing. Raising in `__exit__` would keep `open_files` from closing its other files |
| The exception is `GeneratorExit`, `StopIteration` or `SystemExit(0)` | Kept under another name. `close` raises `OSError` | They end successful and failed writers alike: a generator is also closed when its producer fails. The file's own `with` block only warns, since it never published in this case |
| A discard that the program may take for a success | [Counts as a loss](bugs/python-discard-taken-for-success.md) | Raising the exception again tells nothing to a frame that expects it. Only the exceptions of the row above and click's `Exit(0)` count |
| Dropped | Discarded, with a warning that no filter hides. It fails a transaction, [and its process or task](bugs/fsspec-released-output.md) | A copy beside the name was read by `table/*`, and a file under an unused name would publish a failed writer's output |
| DuckDB writes gzip, zstd or an export's script | Refused, with an error that names the mount | It never closes those, so they never worked. The query now fails |
| DuckDB closes a file | Published, whatever `sys.exc_info` says | It closes only after a success, from any of its threads |

DuckDB has no Python frames and passes only a URL and a mode, so it is recognized by its extension module on the native stack. That decides only
about an error. If it is not recognized, the rule for a dropped file applies, and nothing partial is published.

Three kinds of program that worked with the first release now get an error, because each makes the calls of a failed writer: a `close` in an `except`
clause, a wrapper in a generator that is closed, and a file that is not closed within its transaction, whose wrapper may hold pending bytes.

`pyarrow.fs.copy_files` ignores the error of `close`, and writes blocks of one length. Its files are stored at each write until the lengths differ.
pyarrow's worker threads do not show their caller, so they all get that. An error of their `close` fails the process, like a dropped file.

Only the calling thread's frames are read. Under 16 threads, Python 3.11.2 returned a string as the `f_back` of another thread's frame.
