# Two limits of timestamps

The promise is that an output is not older than an input that its writer read. `make` also needs the converse: an output made from a file's old content
must be older than that file's new content.

## Buffered bytes

**Cases.** A job writes its output and keeps it open, the input is rewritten, and the output then gets the later time. Or a process reads back its own
buffered bytes and writes an output through another mount, which gets the earlier time.

**Proof.** Let a `write` to X return at time w without a message, and be committed at c. Between the two, another client can do either of these without
X's client or X's partition learning of it:

1. Read X's old content from its page cache, which sends no upcall, and write Y. X's time must then be after Y's.
2. Rewrite the input from which X was made, or write Y from X's new bytes, which the writer has passed on. X's time must then be before that change.

X's time is the same in both runs, and the other change can be anywhere between w and c. So one run is wrong unless w = c, which is `O_DSYNC`: 2 instead of
about 145 MB/s for writes of 4 KiB. No call is left that could fail instead. Committing only before a read of buffered bytes was tried, and
[made GNU ld ten times slower](bugs/read-of-buffered-bytes.md).

**What is done.** The time is c, which makes run 1 right. The first case is then the window that `make` has on any file system, a change of an input while
its job runs, and `close` ends it. The second only makes `make` run a job again. Within one mount the input is committed first. That wait ends after 2 s,
because a down partition must not stop the others.

## The limit on a clock's lead

**Case.** A wrong clock stamps a time t. One server accepts t, because it is under a minute ahead, and stamps inputs with it. Another, whose clock is 5 s
behind, refuses those times for 5 s and gives outputs older ones.

**Proof.** A server that accepted every time would keep a clock that was a year ahead for a year, and pass it to all others. So each refuses the times beyond
some limit that advances with its clock. No two clocks agree exactly, so some t is within one limit and beyond another. The second server cannot tell
that t from one which nobody has accepted. Failing or delaying every request with such a time would let one wrong clock stop its clients everywhere.

**What is done.** A refused time is [not offered again](bugs/future-change-time-advances-clock.md) by reads. It returns only with a client that has had no
response since, or with an election or a log replay in a partition that has logged it, and matters only in the seconds when it crosses the limit.

**Tests.** `KnownIssueWriteTimeTest`, `OutputOfAnotherClientIsOlderThanBufferedBytesThatWereRead`, `OutputIsOlderThanBufferedBytesOfAnUnavailablePartition`,
`KnownIssueClockTest`.
