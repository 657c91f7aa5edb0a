# A member's write through a descriptor of root cleared setgid

Found by an independent tester (a model).

**Symptom.** The file had got the bit after the `open`, without group execution, and the writer was a supplementary member of its group.

**Cause.** Such a write carried the writer's identity without its groups.

**Fix.** It has the groups. That costs a read of `/proc` for each write of another user through a descriptor of root.

**What remains.** If the opener is not root and the bit is set after the `open`, the opener's groups decide. Only the opener is known to have access.
An opener also counts as a member if the daemon had cached a mode that permitted the `open` to the group.
The writer's own credentials would give the right bit, but under a key that squashes root the servers could then refuse a write that the descriptor permits.

**Tests.** `WriteOfAMemberThroughADescriptorOfRootKeepsALaterSetgid`. `WriteOfAMemberThroughAnotherUsersDescriptorClearsALaterSetgid` is an expected failure.
