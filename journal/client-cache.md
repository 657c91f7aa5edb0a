# The client's cache

At commit 1e70493 each path component was a request, so `bench mix --paths` sent 11.2 per operation against a target of 1.3.
This entry is about the client's half of the [lease protocol](../docs/leases.md). All figures are single runs on a loaded
machine with three local servers, so trust the counts and not the rates.

## What each step gains

`bench mix --paths`, in requests per operation, with renewals and acknowledgements:

| | 64 clients, closed loop, 100,000 files, 5 s | 100 clients at 75 operations/s each, 1 million files, 10 s |
| --- | --- | --- |
| Several components per request, no cache | 4.27 | |
| With the cache | 1.10 | 1.43 |
| The benchmark also passes the last component with the path | 0.84 (4.18 without the cache) | 1.12 |

The second column is the harder case, and it missed the target at first: its caches are cold, and a directory that a
client had not seen cost one request for the path and one for the name in it. Of the final 1.12, renewals are 0.08 and
acknowledgements 0.015. By handle, the cache lowered 1.08 to 0.78.

Queries from a new mount for a tree of 634 files in 30 directories:

| | No cache | Cache, and content with each lookup | Also prefetching |
| --- | --- | --- | --- |
| `ls -lR` | 8,408 | 695 | 78 |
| `tar c` | 11,358 | 695 | 137 |

`tar x` of that tree sent 69 queries beside 3,290 mutations, and `rm -r` 78 beside 664.

## Decisions

**A path that needs no attributes.** `lookup_path` returns a directory's times, which change with each new entry, so in a
directory that others use it always misses. `lookup_directory` returns the id, and needs only names and permissions.

**A listing follows the client's own changes.** Otherwise each create would first ask whether its name exists. The client
applies its change, adds 1 to the listing's version, and uses the listing again only if the server grants that version.
Counting is not enough for a rename: if another client makes both names links of one file, which takes two changes, the
rename succeeds without any, and the versions agree by accident. The granted entries must therefore confirm it.
`OwnRenameThatAnotherClientMadeANoOpDoesNotChangeTheListing` fails without that check. A rename between two directories drops
both listings, because its reply does not say what moved.

**Prefetching waits for evidence.** Attaching attributes to every listing was not built: each grant on another client's
file becomes a recall when that file is renamed. The client prefetches only after consecutive misses in one directory
whose attributes it holds, which a server grants only while nobody else keeps changing them. Programs that visit
several directories at once through one client interrupt each other's sequences, and get less prefetching.

**No request waits for another.** After a lapse or a failover each call sends the request that it would have sent without
a cache, and the first response resumes or refills the partition. The load is therefore at most that of an uncached
client. Combining equal misses came [later](lease-relay.md#misses-are-the-other-storm).

**Hits yield.** A hit does not suspend, so a coroutine that polls a name would keep its event loop from reading the recall
until the lease ended. Every 1,024th hit suspends.

**No mutex.** The first version could be read from any thread, for a mount that answered upcalls on several. The mount
kept its handlers on one, so the lock was removed.

**Second chance instead of a recency list.** With 64 clients on two threads, the cache took 21% of the benchmark's
samples, 2.6 points of them in moving list nodes. With a reference bit its two remaining functions took 15%, in a
noisier run. The likely rest is processor cache misses: a component reads an index slot, an object, its directory part and an entry.

## Checks

The simulator's clients cache with budgets of 0, 4 KiB or 1 MiB, on clocks that drift by up to 5% in either direction.
Pausing a client cannot show a lease that is counted from the reply, because the recall arrives just behind that reply. The
fault `silent_cache_holder` therefore freezes a reader with a reply in flight, cuts it off, and lets another client change
the entry. With the planted bug `lease-counted-from-reply`, 3 of the first 46 seeds had a violation. Without it, 300 passed.

The first end-to-end tests failed by one request. A client's first request to a server may be forwarded, and then gets no
grant. It corrects itself with the second, so only the tests changed.

## Prefetching for several threads

The policy counted the misses of one directory, so the 20 threads of `git status` kept resetting it. It now counts those of the last 32 directories.
`git status` of 2,500 files on a new mount fell from 2,895 requests to 696. `mix` on 4 mounts sent about 0.8 requests per operation before and after (one run each, loaded machine).
