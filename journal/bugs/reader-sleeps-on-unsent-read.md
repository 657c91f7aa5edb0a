# A cached read gives a zero behind another reader's unsent READ

**Found by** the simulator: `resizes` seed 66000118 at 3179a259. **Open.** It needs a kernel before Linux 6.6.

**Symptom.** A read gives a zero at the old end of a file to which another mount has appended.

**Likely cause, from the trace.** The reader holds the padded last page, and sleeps on the next one. A second reader has locked that page, and is preempted for 50 ms before it sends its `READ`.
The daemon takes the first reader's sleep for progress, knows of no `READ`, and raises the size. The first reader then copies the padding. This is a form of the [known limit](../limit-cached-zeros.md).

No fix was tried, and only the seed shows it.
