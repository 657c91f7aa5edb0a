# Inconsistent maps and unknown commands aborted a server

**Found by** reading the code.

**Symptom.** A peer with a server key could abort a server with a map whose ids are out of range, a command that does not parse, or
a staged commit with an inapplicable step. A stored map or a logged command aborted each restart too.

**Cause.** These inputs reached checks of invariants, or indexed tables.

**Fix.** A map is validated before a server adopts it and before the control group applies it (`src/control/map_validation.h`). The
other inputs have no effect. Skipping an unknown command is safe only because no server receives one of a later feature version
([missed-feature-activation.md](missed-feature-activation.md)).

The cells in a snapshot or in the effects of an entry were stored unparsed, so a malformed one aborted the server that read it. Each state
machine now validates them first. A refused snapshot is sent again, and a replica that refuses effects applies the command itself.
Treating such a cell as disk damage was rejected: one that reached a majority would have made all of them discard their stores.

No single cell shows a contradiction between cells, and a logged decision cannot be refused. These checks no longer abort:

| Input | Now |
| --- | --- |
| A link without a name, or a link count without links | The object has no first link |
| A queued orphan or an unconfirmed chunk without a record | Skipped |
| A symbolic link without a target | `kCorrupt` |
| A name that exceeds a column's 1,023 bytes | Truncated, equally on every replica |
| A row that is declared empty and has cells | Logged. The check saw only cached rows, so the replay after an abort passed it |
| An id that is allocated before the root's | No root is created |

A missing link, a missing orphan and an allocated root id passed silently at first, and now log an error.

They were found by reading each invariant check, not by fuzzing. A peer can still replicate well-formed but false contents.

**Tests.** `InconsistentMapTest`, `MalformedCommandTest`, `MalformedChunkCommandTest`, `MalformedSnapshotTest`, `GroupStoreTest`.

**Cost.** One pass over each new map, one more comparison of a link per step, and one parse of each cell of a snapshot or of effects. Not measured.
