# Clients used inconsistent cluster maps

**Found by** reading the code.

**Symptom.** A client adopted a faulty server's map with missing groups or unknown server ids. A map without partitions
failed the call although other servers had a valid one. An abort was suspected, but none of the test's maps caused one.

**Cause.** Only servers validated maps.

**Fix.** Every router, and `status`, requires `protocol::is_map_consistent`. After an inconsistent map, a router asks the next server.

**Tests.** `ClientMapValidationTest`.

**Cost.** One pass over each new map. Not measured.
