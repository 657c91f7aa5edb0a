# Rewriting a truncated file took quadratic time

**Found by** an independent tester (a model).

**Symptom.** 400,000 small writes took 10 s. After a truncation, only 20,480 of the same writes were accepted in 60 s, and a create in another
partition took 9 s.

**Cause.** The cached pages of the erased extents stay until a flush. Each write searches for the next extent, and so visited all of them.

**Fix.** A row's index remembers the last long range in which a scan found no cell, and later scans skip it. An insertion shortens the range.
Starting a flush instead was rejected: the scans stay slow until it ends, and it writes cells that would otherwise never reach the disk.

**Tests.** `EmptyPageScanTest`. The tester's second pass now takes 7.4 s, and the slowest create 0.03 s.

**Cost.** 80 bytes for each cached row of more than one page. Writers that alternate between two such ranges of one file still visit one per command.
