# A slow open uses the kernel's only retry

**Found by** an independent tester (a model). **Open**, and a regression of 773e1f9d, which keeps a blocked `open` away from a rerun's published directory.

**Symptom.** A process calls `chdir`, computes for 3.2 s, and opens a relative name for writing while another mount replaces it. 8 of 600 opens gave `ESTALE`.
After an outage of 5 s, 7 to 12 of 12 relative `O_CREAT` opens gave it if another mount had created the name meanwhile.

**Cause.** A writable `open` whose path walk began over 3 s ago gives `ESTALE`, so that the kernel resolves the path again. It does that once.
The thread tracker takes the lookup of the `chdir` for the start of the walk, and a `CREATE` does not clear that time. The check for replaced files then takes the retry for a first attempt.

**To try.** Set `is_repeating_open` with that reply, clear the walk's time at each `CREATE` and each `ESTALE`, and end a walk once its thread has had no upcall for a while.
