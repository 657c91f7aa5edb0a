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
grow. A chunk must still cross the link within 30 s.
