# A resent mutation was counted twice in a cached listing

Found by an independent tester (a model).

**Symptom.** After an outage, a mount with a lock kept a listing that lacked another client's new file.

**Cause.** A client applies its own change to a cached listing and raises its version. The fence's next attempt did that to
a listing that already had the change, so the version matched the directory after the other client's create.

**Fix.** The reply to a request id that an earlier call may have applied changes no cached listing or content.

**Test.** `ResentMutationTest`.

**Cost.** None.
