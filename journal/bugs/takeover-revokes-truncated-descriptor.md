# A takeover from 34beb6b2 revoked descriptors whose file another mount had just truncated

**Found by** an independent tester (a model).

**Symptom.** Jobs wrote files that another mount kept truncating to zero. After the takeover of their mount, `write` and `close` gave `EIO`, although no server had revoked anything.

**Cause.** An inherited registration counts as unconfirmed, and an inherited descriptor has no fence. The release of such a registration took any newer truncation for a revocation.

**Fix.** Without a fence, an unconfirmed registration is confirmed before its release. That costs one request per inherited registration.

**Test.** `ReleaseOfAnUnconfirmedRegistrationRevokesNothingAfterATruncation`.
