# An unidentified `RWF_APPEND` was stored in a hole at the old end

**Found by** the simulator (`mounts` seed 69000053 at 94dbefcb), and after a first fix by an independent tester (a model). [Some cases](#what-remains) are open.

**Symptom.** A log that had only appends and truncations to zero began with 143 zeros. After the first fix, two appends beside another mount's `ftruncate` to a larger size succeeded at one offset in 168 of 553 rounds, and one was lost.
An append also overwrote a `pwrite` that had returned, in 9 of 658 rounds.

**Cause.** An [unidentified write at the old end](unidentified-write-at-the-end.md) that finds a larger file is stored at its offset if that range is a hole, as if it had preceded the extension. The query of the size, the search for data
and the write are three requests. Other clients could truncate the file or fill the hole between them.

**Fix.** That write requires the size and the change time that the query has returned, and no truncation to zero since. Otherwise the mount starts again, and gives `EAGAIN` if the range is no longer a hole.

**Cost.** Such a write is repeated up to 12 times beside another writer. Not measured.

**Tests.** `UnidentifiedAppendTest` and `UnidentifiedAppendHoleTest`, on the kernel model.

## What remains

| Case | Why | Test |
| --- | --- | --- |
| The append appears where a reader has seen zeros | A read changes no time | `KnownIssueUnidentifiedAppendTest` |
| It follows zeros, if the file is truncated and extended again before the query | The mount does not know the change time that belongs to the kernel's size | None |
| It can overwrite another write if the file changes during each of 8 attempts, and leave a hole if the size changes during 4 more | Later attempts omit those conditions, because a busy file would otherwise fail writers of disjoint ranges | None |

**Refusing the write** ends all three, and a59102df did so with `EINTR`. But the daemon cannot tell an append from a plain write, so three mounts that each filled one range of a new file with C's `pwrite` failed for 99 of 100 files.
Another tester (a model) then showed that stdio drops its buffer after that error and continues. A program that checked `fflush`, `fsync` and `fclose`, but not each `fprintf`, published shifted data in 20 of 20 runs.
That needs only plain use, so the refusal was undone. Avoiding both needs a protocol in which an extension waits for the watchers before its commit.
