# Before Linux 6.6, a `write` over mapped pages took a loop iteration per page

**Found by** a tester's script on Linux 6.1, which ran out of its 450 s.

**Symptom.** Beside six streaming writers, a `pwrite` of 1 MiB over pages that a fault had just read ahead took 17 s in an emulated guest. A round of that script had taken about 4 s in 0.2.0.

**Cause.** [Rule K11](../kernel-rules.md) evicts each of those 256 pages, and did so one after another. Each waited for an iteration of the event loop, which the streams had made slow since a fix of lost stores removed their queue.

**A wrong guess.** The first suspect was the order of uploads. Letting files take turns there changed nothing, and was undone.

**Fix.** The evictions run concurrently, apart from those of the last page and of padded ones.

**Test.** None: the suite asserts no speed.
