# Upload retries filled a healthy disk

A tester (a model) failed one data disk of three and stopped another server for 50 s. Six jobs that wrote 45 MB in all then got `ENOSPC` from an empty 700 MB disk.

The chunk groups had a Raft majority but no majority of disks. Each attempt failed at once, after it had stored a new chunk on the healthy server. Clients retried
within 100 ms, and abandoned files are removed one at a time, so 4,200 accumulated in 30 s.

Refusing writes while the map shows too few disks would miss every other quick failure, such as a full memory budget. The leader instead spaces its attempts out while
they fail: the interval is the time since the first failure, up to a second, and one stored chunk ends it. In the same test the disk then holds at most one file at each sample.
