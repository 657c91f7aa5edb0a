# Keys limited to a project or to reading

## Problem

Any client key could act as any user in the whole tree. A lab's hosts could not be kept from other labs' data, and a guest could not be given reading only.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| How to decide whether an object is in scope | Walk its parent links; compare its project id | The id is in the record that every operation has loaded already. A walk costs a round trip per partition, and has no answer for an orphan |
| Where paths start | At the file system's root, with search permission on the project's ancestors; at the project's root | The ancestors change with each rename, and their names would be disclosed. The key therefore holds the id of the project's root, and the client needs no request to learn it |
| Several projects | Any set; only projects inside the first | No path would lead to the others |
| Where to refuse a read-only key | In each operation; at the connection | At the connection, by request type. A new operation is then refused without further code |

A key with a project has the lowest privilege in `authorization.cpp`. A new request type is thus refused until someone classifies it, and `KeyScopeCoverageTest`
fails for a new operation that is not sent with an id outside the scope.

## What the single check in `View::read_object` missed

Reading every use of `ObjectTable::find` gave these: file locks, the attributes in a listing, a listing of an earlier version, the grants of prefetched objects,
and three requests without credentials. A grant also carried the name and the parent of the project's root.

A writer whose file is moved out of its project must be able to report that it lost a write. Otherwise its registration stays, and nothing marks the file as
incomplete. A write that only ends an existing registration is therefore exempt.

A writer without a registration holds no bytes, and gets `EACCES` from `write` itself. It cannot mark the file: no server knows that it had the file open, so the same request would let a key
block the renames of any file. Storing the previous project would narrow that to moved files, but would leave the old keys that power for ever. A tester (a model) found that the
documents had promised a mark there too.

Open reports are not checked. That would read the record of each of millions of open files, and a forged report only delays the freeing of an orphan.

## What a review found

A reviewer (a model) found two escapes by reading. `repair_entry` took an inaccessible entry for a missing one, so the repairs now need a key that may read all files.
A truncation ran its writer barrier before its permission check, so a refused caller could still revoke a silent writer. That also held for any user without
write permission. The leader now checks first, and logs a refusal in the plan in place of the barrier.
