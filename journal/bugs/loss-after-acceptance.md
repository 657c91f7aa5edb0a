# A returning writer marked an accepted or published file

**Symptom.** `fs incomplete accept` succeeded, and `rename` gave `EIO` again after the cut-off writer had returned. The stores of a mapping did the same to a rerun that
was already published, which blocked every directory above it.

**Cause.** A loss report without its `abandoned` mark counted unless a truncation was known to follow the lost bytes.

**Fix.** The report says whether only the revocation has lost bytes. It is then ignored if the file has been accepted, or truncated and published. Either has settled what the
file contains without that writer. `declare-dead` is different: the return of the writer refutes it, so the report still counts.

A rerun that is not yet published is still marked by a store of unknown age ([proof](../requeued-jobs.md#one-rule-for-three-refusals)).

**Tests.** `ReturningWriterDoesNotMarkAnAcceptedFile`, `ReturningWriterDoesNotMarkAPublishedRerun`, `LossReportOfAHostThatWasDeclaredDeadMarksAPublishedFile`.
