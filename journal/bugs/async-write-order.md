# AIO writes were reordered, and could deadlock the mount

Found by an independent tester (a model).

**Symptom.** One append of 1,100,000 bytes was stored with its end first. 256 writes beside a mapped reader blocked all
page reads.

**Cause.** The kernel sent the parts of a write concurrently, as background upcalls. Writes that awaited evictions took
all background slots, which the evictions needed.

**Fix.** The mount does not request `FUSE_ASYNC_DIO`. No upcall says which parts belong to one write, so the daemon
could not order them.

**Test.** `LargeAppendKeepsItsOrder`, `WritesBesideAMappedReaderFinish`.

**Cost.** Not measured: `io_submit` completes each request before it starts the next.
