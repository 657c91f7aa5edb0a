# An inconsistent cluster map ended a client

**Found by** reading the code.

**Symptom.** A client divided by the number of chunk groups in a faulty server's map, which could be 0. A map without partitions
failed the call although other servers had a valid one.

**Cause.** Only servers validated maps.

**Fix.** Every router, and `status`, requires `protocol::is_map_consistent`. After an inconsistent map, a router asks the next server.

**Tests.** `ClientMapValidationTest`.

**Cost.** One pass over each new map. Not measured.
