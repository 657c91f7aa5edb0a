# A killed process's `fchmod` undid a later `chmod`

**Symptom.** A process wrote, blocked in `fchmod(0666)` during an outage, and was killed. Another mount set 0600, and the file had 0666 after the outage. An independent tester (a model) found it.

**Cause.** The change shared the commit of the last buffered block, which is repeated without a deadline.

**Fix.** An attribute change is always a mutation of its own, which ends with its caller. A program that sets the mode or the times before `close` pays one more commit. Commit 34beb6b2 holds the shared commit, in `WriteBuffer::attach_changes`.

**Test.** `AttributeChangeOfACancelledCallIsNotSentAgain`.
