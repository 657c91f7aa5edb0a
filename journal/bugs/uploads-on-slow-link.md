# Uploads collapsed on a slow link

Found by an independent tester (a model).

**Symptom.** At 20 Mbit/s, 8 to 24 MiB of 275 MiB sent were committed in 120 s.

**Cause.** All buffered blocks were sent at once. Each attempt timed out after 30 s, and its retry queued behind its
bytes.

**Fix.** A window limits the bytes in flight. It starts at 16 MiB, grows with each fast transfer, and halves after one
that took over 4 s. Another limits prefetching and the parallel fetches of a read. No read waits for it, because a
stalled disk would then stop all reads. A timeout that grows with the queue was rejected, because it would also delay
leaving a stalled server.

**Test.** `UploadsOverASlowLinkSendEachByteOnce`.

**Cost.** The same load commits 248 of 274 MiB. On a fast link, not measured: the window takes a few round trips to
grow.

## At 1 and 2 Mbit/s

Uploads did not finish. The changes below were tried and undone, because they
[stalled uploads under packet loss](upload-stalls-on-lossy-path.md). The first two causes turned 4 chunks into 10 competing transfers within 6 s.

| Cause | Change tried |
| --- | --- |
| Among several flows, a TLS record or a TCP retransmission takes longer than the silence timeout | Once an upload has been arriving for longer than that timeout, the timeouts of its connection grow by that time, up to 5 s |
| The bytes of an abandoned attempt stayed queued | A connection that has only such bytes is closed |
| A chunk that took over 10 s was retransmitted | The interval starts at the server's last report of progress |
| A chunk took longer than an attempt | An attempt may take twice as long as the previous one: 30 s to 4 minutes |

One mount wrote a file and synced it through a `tbf` queue:

| Link and queue | File | Without the changes | With them |
| --- | --- | --- | --- |
| 1 Mbit/s, 100 ms | 8 MiB | Nothing stored in 220 s | 102 s |
| 2 Mbit/s, 100 ms | 20 MiB | Nothing stored in 220 s | 102 s |
| 2 Mbit/s, 1 s | 20 MiB | 4 MiB stored in 220 s | 122 s |

Even with the changes, an unbuffered write never committed if its upload outlasted one to two orphan grace periods: its first
chunks were collected.

**Fix.** No timeout counts time in which the bytes of that call move, so a slow transfer is sent once. Silence still ends a transfer after
600 ms, which keeps the quick switch from a lossy path. Only after three interruptions in a row do all timeouts double, because the cause is then
probably the local link. A silent connection with queued bytes is closed. `SlowUplinkTest` covers both kinds of path.

With one server behind a `tbf` queue of 100 ms, a mount stored 8 MiB in 104 s at 1 Mbit/s, and in 41 s at 2 Mbit/s. At 1 Mbit/s, 42d504e had
not finished after 220 s. Each is one run.

## Uploads that outlast the grace period

An atomic write of 64 MiB needs more than the default grace period below 1.8 Mbit/s. Its first chunks were collected, and it started again for ever.

| Option | Result |
| --- | --- |
| Commit in steps | The write would not be atomic |
| Register each chunk in the file's partition | A log entry per chunk, and a new kind of orphan |
| The client asks the chunk's leader to postpone its collection | Chosen. The leader keeps one id in memory, and a fast write sends nothing |

A fence covers all lower ids, so the leader also postpones the later chunks of its group. After a change of leader the client may have to upload
again. `WriteThatOutlastsSeveralGracePeriodsSendsEachChunkOnce` tests it.
