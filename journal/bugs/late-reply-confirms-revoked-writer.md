# A late reply confirmed a revoked registration

**Symptom.** A mount was cut off between its `REGISTER` and the reply, and was revoked. It then truncated the published output of its rerun, and later writes were lost without a mark.
The simulator found it (`writers`, seed 90101168), and an independent tester (a model) repeated it on real mounts. A forced recovery that had lost a registration went unnoticed in the same way.

**Cause.** The reply to a retry is the stored one, but it counted as a confirmation at its arrival. Polls then extended that for ever.

**Fix.** A reply confirms a registration or a fence as of the start of its request, and only until the next forced recovery. It costs one more log entry after such a delay.

**Test.** `LateReplyDoesNotConfirmARevokedRegistration`.
