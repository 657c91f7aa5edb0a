# A `close` waited for the buffers of all other files

**Found by** a tester's script on Linux 6.1, which ran out of its 450 s.

**Symptom.** Beside six writers that kept their buffers full, the `close` of a file of 1 MiB took 16 s in an emulated guest. It had taken about 4 s in 0.2.0.

**Cause.** Uploads waited for the transfer window in the order in which their blocks were sealed, and a file can have 64 blocks. The queue that had slowed large `WRITE`s had hidden that, until a fix of lost stores removed it.

**Fix.** Only one block per file waits for the window, so files take turns.

**Test.** None: the suite asserts no speed.
