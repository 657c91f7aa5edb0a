# The reaper gave the mount to a process of another namespace

**Found by** a reviewer (a model), and reproduced by an independent tester.

**Symptom.** Root of a container with the host's network received the FUSE device and the saved state, which holds all buffered writes.

**Cause.** The reaper checked only the user id. The namespaces were checked by the receiver.

**Fix.** The reaper first asks for descriptors of the peer's PID and mount namespaces, and compares them with its own. The peer's process id would not do: it can be reused between `connect` and the check,
and `/proc` may belong to another PID namespace. A new command still accepts the connection from a reaper of 0.2.0, which does not ask.

**Test.** `ReaperSendsNoDescriptorToAnotherNamespace`.
