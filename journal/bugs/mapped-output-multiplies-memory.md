# A mapped output took over four times its size in the daemon

**Found by** an independent tester (a model).

**Symptom.** Writing 512 MiB through a mapping took 2,450 MiB.

**Cause.** Each page had a baseline on the heap and one in the saved state. The kernel then sent all write-backs at once, and each had four more copies until its commit.

**Fix.** 

| Change, in this order | Peak, MiB |
| --- | --- |
| A baseline lies only in the saved state, and one of zeros has no bytes | 1,843 |
| A write-back stays in its saved upcall until fewer than 32 MiB of its file are being stored | 1,127 |
| The saved state merges its free slots above 128 MiB | 1,109 to 1,145 |
| The two limits are 16 and 64 MiB | 930 and 942 |

What remains is mostly one baseline per written page, in a slot of 5 KiB.

**Test.** `MappedHolesTakeNoCopiesInTheDaemon`.
