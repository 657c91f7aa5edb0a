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
