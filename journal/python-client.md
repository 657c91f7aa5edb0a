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

An fsspec output is still published by any `close`, because `OpenFile.__exit__` and `TextIOWrapper` do not pass an exception on.
An output that is never closed is discarded. A first version also discarded it when any `TextIOWrapper` around it was finalized, which lost
the file of a `with` block that ended normally. Now only the object that `open` returns decides, so it includes the compressor.
