# An unidentified `RWF_APPEND` left a hole after a concurrent truncation

**Found by** the simulator: `mounts` seed 69000053 at 94dbefcb.

**Symptom.** A log that had only appends and truncations to zero began with 143 zeros. Direct reads on another host returned them.

**Cause.** An [unidentified write at the old end](unidentified-write-at-the-end.md) that finds a larger file is stored at its offset if that range is a hole. The query of the size, the search for data
and the write were three requests, and the write had no condition. After a truncation between them, the search found no data, and the write extended the truncated file.

**Fix.** That write requires the size that the query has returned, and no truncation to zero since the query. Otherwise the mount starts again, and gives `EAGAIN` if the file now ends below the write's range.

**Cost.** Such a write is repeated up to 4 times beside another writer that extends the file. Not measured.

**Test.** `UnidentifiedAppendTest`, on the kernel model.

**What remains.** From the fifth attempt on, the write requires no size, because a growing file would otherwise fail writers of disjoint ranges. So if the size changes during each of 4 attempts,
a truncation to a size above zero during the fifth still leaves a hole. The servers record only the time of a truncation to zero. No test shows it.
