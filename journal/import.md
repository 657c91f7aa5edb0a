# Importing a tree

## Problem

`rsync` into a mount copied 43 to 69 entries a second: each entry is several durable mutations, one after the other. The same 792 entries
take `fs import` 5.0 s with one job, 0.7 s with 16 and 0.3 s with 128. The other figures are in [docs/import.md](../docs/import.md#speed).

## Decisions

| Question | Chosen | Rejected, without being built |
| --- | --- | --- |
| Where progress is stored | In the target: a final name means complete content, and the source's modification time means verified content | A state file can disagree with the target, and is missing on another host |
| How data is written | Unbuffered writes of 4 MiB, which are atomic and durable | `File` buffers. A killed importer would leave a registered writer, whose file cannot be renamed until it is truncated, so it could not resume |
| How a partial file is found again | Its name is a hash of the source's name, inode, size and change time | With a hash of the name alone, old data could remain in the holes of a newer source |
| An existing entry that differs | An error, unless `--overwrite` is given | Overwriting by default, or by age, destroys results after a mistyped path or a repeated script |
| Hard links | The first name that a thread finds creates the object, and the others wait for it | A second pass over all linked names needs memory for each, and delays their directories |
| Concurrency | Threads on `BlockingClient` | Coroutines need a thread pool for the source's system calls anyway |

## What failed

Comparing a file with 3,000 holes took 11.1 s, and copying it 0.7 s. The comparison listed the target's ranges with two sequential seeks each.
With one seek per 4 MiB it takes 0.2 s.

The tests first interrupted a running import as soon as they saw its temporary file. That window was under a second, so they now advance
the process in steps of 5 ms with SIGCONT and SIGSTOP.

## Not done

A small file takes two mutations, because a creation cannot carry an owner and times. Entries that the source lacks are never removed.
