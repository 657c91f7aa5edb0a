# A truncation of a watched file never returned

Found by the simulator (`mounts`, one seed in 2,400).

**Symptom.** Two mounts whose callers were in another PID namespace truncated one file at the same time. Neither call returned, although no fault was active.

**Cause.** The first reply waited for the other mount's [size watch](../../docs/sessions.md#size-watches), whose refresh waited for that mount's own truncation and gave up after 0.5 s.
The first mount held a lock, so each of its attempts ended with the lock lease, which was 0.5 s in that seed. Each retry notified the watcher again, and so waited another 0.5 s.

**Fix.** A retry continues the notification of its mutation, with the first deadline. The first version forgot a notification once it had finished, and the seed still failed.

**Cost.** The leader keeps a few words for 33 s for each mutation that has waited over 0.1 s.

**Tests.** `RetryAfterASlowAcknowledgementDoesNotWaitAgain`, `RetriesOfATruncationDoNotRestartTheTimeout`.
