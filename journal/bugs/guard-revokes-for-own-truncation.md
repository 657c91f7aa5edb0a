# The guard revoked a File for its own client's truncation

**Found by** the simulator (`projects` 25, at 02d9a477).

**Symptom.** Under a [guard](../lapse-guard.md), a client truncated a file to zero, and opened and extended it during that call. The `File` then gave `kWriterRevoked`, although no other client had truncated it.

**Cause.** The first change of a `File` exempted only the truncations that its own `FileWriter` had seen, and not those that the guard records for the whole client.

**Fix.** It now exempts both. **Open.** A truncation whose reply has not arrived is in neither record.
