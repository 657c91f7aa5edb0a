# A mount's second slow open of a file changed its published rerun

**Found by** an independent tester (a model).

**Symptom.** One `open` of a file had waited 4 s. In a later outage another waited while a rerun resumed and published the file, and then truncated it.

**Cause.** The record that let the retry of a refused `open` pass was kept per file, until its next truncation.

**Fix.** A retry is recognized by the start time of its call. For a caller that cannot be identified, the next `open` of the same file within a second counts as the retry, once.

**Test.** `SecondSlowOpenOfAFileResolvesItsPathAgain`.
