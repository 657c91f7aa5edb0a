# A killed process changed the files of its rerun

Found by an independent tester (a model).

**Symptom.** A job was killed and reaped, and its rerun on another mount published its output. The killed job's buffered
writes, `O_TRUNC` or `rename` were applied afterwards.

**Cause.** A fatal signal cancelled the upcall within 50 ms. The buffer was still committed without a condition, and TCP
still delivered a request that had been sent.

**Fix.** Waiting without a limit would make processes unkillable in an outage. Instead, the upcall gets another second,
or 2.5 s for a `close`. After that:

The writes of a cancelled `close` are committed only if the file's size and modification time are unchanged, and
otherwise count as lost. The change time alone would have discarded them after a mere rename.

Each transmission of a mutation expires after 2 s on the server's clock, and the daemon releases the process only when
all unanswered ones have expired.

A rename that arrived just before its expiry and waited for a silent reader's lease was still applied later. The
coordinator now checks the expiry before it commits, and a forwarding server converts it to the leader's clock. Directory
moves and logged entries needed [another fix](late-mutation.md).

**Test.** `MountKilledCallerTest`, `CancelledMutationThatArrivesLateIsNotApplied`, `CancelledMutationTest`.

**Cost.** In an outage, a killed process takes 1 to 4.5 s to exit. A request that is in transit for over 2 s is sent
again.
