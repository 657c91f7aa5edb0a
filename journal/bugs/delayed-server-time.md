# A new mutation could end with an unknown outcome after a delayed response

Found by the simulator, once it stopped accepting every unknown outcome during faults.

**Symptom.** In 1 of 1,200 seeds, `create_file` gave `kOutcomeUnknown` sooner than the session timeout, with correct clocks. The seed
delayed frames for as long as that timeout. On real servers the equivalent is a client that is stopped for an hour during a call.

**Cause** (read from the code). A client stamps a mutation with its estimate of server time. It took the time in each response as
current, so a delayed response set the estimate back. The partition then could not tell a retry from a request that it had forgotten.

**Fix.** A response can lower the estimate only to its time plus the duration of its attempt. An estimate that never falls was rejected,
because a client's fast clock would then accumulate its error.

**Test.** `RouterTest.DelayedResponseDoesNotSetTheEstimateOfServerTimeBack`.

**Cost.** Two more reads of the loop's clock per response. Not measured.
