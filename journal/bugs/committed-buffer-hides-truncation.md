# A writer read zeros and an old size after another client's truncation

**Found by** the simulator (`mounts` 65001120 at 8c3efe63). The old size was found by reading.

**Symptom.** A descriptor had written at the offset 106, and another mount truncated the file to 10 bytes. A read of 42 bytes at the offset 22 then returned zeros, which the file never had.

**Cause.** The last commit of a buffer also releases the registration, so the truncation called nobody back. The reply to the read overtook the reply to that commit.
The client still had the blocks, and laid them and their size over the truncated file. It did the same with attributes.

**Fix.** A read uses buffered bytes only if no commit is in progress. Otherwise it stores the buffer and reads again.
A query of attributes waits for a releasing commit if its reply shows a change since that commit began, and a size below the buffer's end. It then takes the newer of the two replies.

In an outage such a call waits for the commit, until its deadline. A successor repeats the commit at once, and the rule then applies to it.

**Tests.** `UnansweredCommitTest`.

**Cost.** A descriptor that reads its own buffered bytes during a commit causes one more commit. Not measured.
