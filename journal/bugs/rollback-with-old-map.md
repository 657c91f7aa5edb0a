# A server with an old map led beside the majority, or never recovered

Found by independent testers (models).

## How it showed

- A server that was rolled back to before the cluster grew led its groups alone, and acknowledged changes that were lost.
- A restored server stayed `recovering` if the peers of its map were gone.
- A rolled-back server voted 225 ms after its start, although a running peer reported the rollback 400 ms later.

## Cause

Disk versions travelled only in Raft batches, which need a group that both maps place on both servers, and only on the connection that the
peer opens. Maps were only fetched, and only from servers of the old map.

## Fix

Servers compare map and disk versions in a request of their own, which carries the sender's address (`src/server/recovery/state_exchange.h`). It also
covers servers that share no group, as with `--replicas 1`. A starting server takes no part in Raft until every server has answered, or for
1.5 s. A `server.backup` that is newer than the stored map is local evidence too.

| Attempt | Why it failed |
| --- | --- |
| Start with the map of `server.backup` (not built) | After a restore of all servers, that map places groups on servers without a backup. It now only names servers to ask |
| Let replicas vote at once, and delay only their service | The election already discards the entries of the intact peer |
| Count the refusal of an earlier release as an answer | Its report comes by Raft, up to a second later |
| Send the version of an old disk too | After a start on an empty mount point, the peers reported the real disk as rolled back |

## Tests

`StateExchangeTest`, `EarlierReleasePeerTest`, `ServerRecoversFromBeforeItsPeersWereAdded`, `StartOnAnEmptyMountPointLeavesSingleReplicasIntact`.

## Cost

A start waits 0.2 s. It waits 1.5 s if a server of the map is down or runs an earlier release, or if it is the restart of a single server.
Each server sends one more request per second. Not measured.
