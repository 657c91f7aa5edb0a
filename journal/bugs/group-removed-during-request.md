# A group that left the map during a request crashed the process

**Found by** a review of the code (a model).

**Symptom.** A forced recovery of the control group can remove groups from the map. A client or server that was retrying a chunk read
from such a group, or a server that had forwarded a request to it, died of SIGSEGV. Shown in simulation only. A map update with a gap in
its group numbers, which no correct server sends, aborted its receiver.

**Cause.** Both callers confirmed the group once, and dereferenced `find_group` again after a suspension.

**Fix.** Each handles an absent group: the read fails with `kUnavailable`, and the forward returns its target's error. Neither takes the
first element of an empty host list, and `undrain` handles a server that the same round of the controller removed (these two have no
test). `apply_map_update` validates the numbers before it changes the map.

**Tests.** `LostGroupTest`, `MalformedMapUpdateTest`.

**Cost.** Not measured: a null check, and one pass over a map update.
