# Bugs found by checking the library's promises

## `lookup_entries` omitted a name that a rename replaced

- **Symptom.** A listing with attributes lacked a name that existed throughout, which breaks "no observer sees neither name". Found while
  listing the promises: the method's comment allowed what the README forbids.
- **Cause.** The page of entries is read at one instant. The attributes of objects in other partitions take a second request, and an entry
  whose object was stale by then was dropped as deleted. A rename over the name also makes the object stale.
- **Fix.** The entry stays, with link count 0. Looking the name up again was rejected: the page could then show the new object under both
  its temporary and its final name. Reading the page again could starve in a busy directory.
- **Why tests missed it.** `lookup_entries` is not recorded in histories, and its only caller, `readdirplus`, takes the names from another
  listing. The `publication` checker now calls it.

## The model accepted an absent path during a rename over it

Not a product bug. The sequential model let `lookup_path` fail with `kNotFound` whenever the final object lost its name during the call, so
it would have accepted a client that did not look a replaced name up again. It now allows that only for a path that ends in `.` or `..`.

## The documented recovery from `kLockLost` did not work

- **Symptom.** After one expiry, a client of the `locks` checker failed all of its next 34 increments, each under a new lock.
- **Cause.** The manual said to unlock, lock again and repeat the work. But a `File` that has lost a write repeats that error, as it should.
- **Fix.** The manual now says to open a new `File`. The checker does so, and reports any failure other than an expiry.
- **Why tests missed it.** The simulator opens a new `File` for each increment, and the mount's test reopens its descriptor.

## A clock correction outlived the wrong clock

- **Symptom.** After 9 minutes under AddressSanitizer with 3 servers, the `timestamps` checker saw an output 15 s older than its input. The last
  clock fault had ended 18 s earlier: server 2 was 40 hours ahead for 2.5 s, and had logged a correction of -144,000 s.
- **Cause.** The correction was an offset that is added to the wall clock. When that clock jumped back, the offset made the server 40 hours slow,
  so it ignored every timestamp from clients. Only a measurement in which two peers answer within 500 ms replaces the offset. Three network faults
  followed, on an overloaded machine. That none of the measurements succeeded is inferred, because servers do not log them.
- **Fix.** A corrected clock advances with the monotonic clock until the next measurement, so a second jump has no effect.
- **Why tests missed it.** The mount's test keeps its skew constant, and the simulator's model ignores timestamps. With prompt peers the error
  lasts under 2 s, which the documentation permits after any jump.
