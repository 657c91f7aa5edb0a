# A relay's backlog could revoke a healthy writer

**Symptom.** In an overloaded hot partition, the write that answers a callback waited in its relay's queue, and so did the `open` or `rename` that needed it. After 60 s its writer counted as stalled.

**Cause.** Relays let `Request.is_urgent` bypass their window, but no client set it.

**Fix.** While a client handles a callback for a file, each attempt to change that file is urgent. The router decides that per attempt, because the write is usually queued before the callback arrives. A relay returns a queued request within a second.

**Test.** `CongestionTest.BacklogDelaysNoWriteThatAnswersACallbackAndIsNoLapse`.
