# The close of a descriptor without writes blocked in an outage

A lead of an independent tester (a model).

**Symptom.** A child could not close an inherited descriptor while another descriptor of the file had buffered writes.

**Cause.** The 2 s limit applied only if some other process had written through the same descriptor.

**Fix.** It also applies if nobody has.

**Test.** `CloseOfADescriptorWithoutWritesReturnsInAnOutage`.

**Cost.** None: the writer's own `close` still waits.
