# Inconsistent maps and unknown commands aborted a server

**Found by** reading the code.

**Symptom.** A peer with a server key could abort a server with a map whose ids are out of range, a command that does not parse, or
a staged commit with an inapplicable step. A stored map or a logged command aborted each restart too.

**Cause.** These inputs reached checks of invariants, or indexed tables.

**Fix.** A map is validated before a server adopts it and before the control group applies it (`src/control/map_validation.h`). The
other inputs have no effect. Skipping an unknown command is safe only because no server receives one of a later feature version
([bug-missed-feature-activation.md](bug-missed-feature-activation.md)).

Still open: the cells in a snapshot or in the effects of an entry are stored unparsed, so a forged one aborts the server that reads it.
Refusing those needs a check of every record and of the invariants between them, which was not attempted.

**Tests.** `InconsistentMapTest`, `MalformedCommandTest`, `MalformedChunkCommandTest`, `KnownIssueForgedRecordTest`.

**Cost.** One pass over each new map, and one more comparison of a link per step. Not measured.
