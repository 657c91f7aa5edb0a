# The daemon took some mapped buffers for private memory

**Found by** a reviewer (a model) in the journal, and by reading the code.

**Symptom.** A `read` into a shared mapping returned its full length, and `msync` succeeded, but the file lacked the bytes if the mapping's pages had been [evicted meanwhile](read-into-mapping.md).

**Cause.** Two shortcuts skipped the daemon's own store. It remembered each caller's heap, over which a program can map a file. And it judged a buffer by its first page, although a mapping can follow private memory.

**Fix.** The remembered heap is deleted, and every page of the buffer counts.

**Cost.** Each direct `READ` goes to a thread that reads `/proc/PID/pagemap`. [With the remembered heap](../read-cache.md), a SQLite query had taken 1.4 instead of 3.3 s.

**Test.** `ReadIntoAMappingBehindPrivateMemorySurvivesAnotherMapping`. The heap has none, since no code treats it differently.
