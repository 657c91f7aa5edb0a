# A file was published without its refused mapped stores

Found by an independent tester (a model).

**Symptom.** A store followed a remote truncation that its mount had not seen. Its write-back was overdue and was
refused, and another mount renamed the file.

**Cause.** The report of the loss had a time before the truncation, so the partition ignored it.

**Fix.** Such a report has the time of the refusal. The refusal stays, because the order of a store and a truncation is
unknown.

**Test.** `WriteBackThatATruncationRefusesBlocksPublication`.

**Cost.** If the stores did precede the truncation, the rerun's intact output cannot be renamed until it is truncated
again.
