# Bugs found by the simulator's probes and long runs

Earlier ones are in [simulator.md](simulator.md). A seed reproduces its bug only at the commit that ran it.

## A chunk file that was never removed

- **Symptom.** In seed 34514 one server kept a chunk file after the whole tree was removed.
- **Cause.** The server's chunk writer was stalled with a write in its queue. The chunk was deleted, and the replica learned that
  from a snapshot. It then listed its files on a reader thread to compare them with the new catalog, and the write came after that.
- **Fix.** A listing first waits for every earlier write, as the removal of a group already did.
- **Why tests missed it.** No fault delayed a write for as long as a deletion and a snapshot take. It appeared in the first 5,000
  seeds with disk stalls.
