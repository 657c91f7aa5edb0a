# A restored ballast had no blocks

**Found by** an independent tester (a model).

**Symptom.** After a restore by `cp -a` on XFS or by `rsync -S`, a full disk blocked the first deletion.

**Cause.** The copy of the ballast was sparse, and the server tested only its size.

**Fix.** A start allocates the ballast again if it has fewer blocks than bytes require.

**Test.** `SparseBallastTest`. **Cost.** One `stat` per start.
