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

`OpenFile.__exit__` and `TextIOWrapper` pass no exception on, and DuckDB and pyarrow drop complete files without closing them. The first release
published on every `close` and discarded on every drop, and lost data both ways. No rule can be right in all cases: a dropped file is complete
for DuckDB and partial after an exception. The rules now use the evidence that there is, and a case without evidence keeps both the old file and
the new bytes.

| Case | Result | Reason |
| --- | --- | --- |
| `close` while a new exception is handled | Discarded | `sys.exc_info` shows it through any wrapper |
| The same, outside an `__exit__` that has received the exception | Also raises it again | An `except` clause could continue. In `finally` it changes nothing. Raising in `__exit__` would keep `open_files` from closing its other files |
| Dropped after the opening function has ended, at exit, or in a collected cycle | Kept under another name | A traceback releases its frames after the `except` clause, when no exception is visible. In a cycle, a wrapper may not have flushed |
| Dropped while the opening function runs | Published unless the name exists | This is `del file`, an unnamed stream, or DuckDB. A partial file gets here if that same function catches an exception and then drops it |
| Dropped inside the pyarrow call that opened it | Discarded | Such calls close their files on success |
| Dropped inside the native call that opened it | Published only if it is compressed or an export's script | DuckDB closes the others on success. After a failure it calls `isfile` and `rm` for some plans, which discards the file, and for others nothing |

A finalizer cannot raise, so a loss there sets the exit status 120, as Python does for its standard streams. Storing each write at once would report most
such errors earlier, but costs a commit per write, and nothing identifies DuckDB at the `open`. `pyarrow.fs.copy_files` writes
blocks of one length, so a file of pyarrow gets that until the lengths differ. Its other writers pay two commits per file.

A first version looked for the opening call in all threads. Under 16 threads, Python 3.11.2 returned a string as a frame's `f_back`, so only the
calling thread's frames are read.

Tested with fsspec 2022.11 and 2026.9, and with the pandas, pyarrow and DuckDB of conda-forge: 16 writers, run twice, at a quota and in an outage.
Three cases remain. An unclosed compressed stream of pyarrow hides an error of its last writes, because its destructor only prints the error of `close`.
An unclosed stream of pyarrow over an existing name gives only the warning. A compressed `COPY` of DuckDB whose query fails can leave a partial file at an unused
name, as it does on a local disk.
