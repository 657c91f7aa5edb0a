# Metrics and `top`

## Problem

Only `status --json` had counters. They showed no latency, nothing of the mounts, and not who caused a load.

## Decisions

| Question | Chosen | Rejected, without being built |
| --- | --- | --- |
| Where a request is counted | In counters of its own event loop, which a scrape adds up. prometheus-cpp formats and serves them | The library's `Histogram` would be shared by all shards on every request |
| Who reports a group's health | Its leader. A group without one shows as a difference between two sums | A query of the whole cluster by each server costs the square of their number |
| How `top` finds a job | A reservoir sample of 1,024 requests per event loop, taken only while `top` runs. One sample serves all three tables | Labels for users and directories are unbounded. A permanent heavy-hitter table costs time on every request, and cannot add up the files of a directory |
| How mounts are listed | By their connections, which the poll of the cluster map keeps open | A replicated registry needs expiry and a feature version |
| The default | No port. An address without a host means loopback | A fixed port collides between the servers and mounts of one machine |

## Cost

Three runs each, on 32 processors at a load average of about 55. The first three rows are loops of 5 million calls with warm caches, so they
are lower bounds. No end-to-end comparison was made, because the machine's noise was far above 1%.

| Work | CPU time | Compared with |
| --- | --- | --- |
| Recording a request on a server | 7.9 to 9.6 ns | 50 µs or more per operation in [docs/performance.md](../docs/performance.md) |
| The same while `top` samples | 141 to 193 ns | The same |
| Recording an upcall, with two clock reads | 77 to 79 ns | 20 to 31 µs of the daemon per upcall of a `stat` loop |
| Scraping a server with 49 replicas: 410 series | 1.2 to 1.4 ms | One scrape in 15 s |
| Scraping a mount: 269 series | 0.3 to 0.5 ms | The same |

## What failed

A new mount was missing from `host list` until its first upcall, or its first poll of the map after 30 s. It now sends one request at its start.

A daemon took 0.5 s to exit with its HTTP server, and so could keep its port from the next mount. The next process now waits up to 4 s for
the port. A daemon whose mount is still in another mount namespace keeps running, and the next mount then fails with the cause.

## Not tested

The dashboard's queries run against a real Prometheus, but Grafana has never loaded the file.
