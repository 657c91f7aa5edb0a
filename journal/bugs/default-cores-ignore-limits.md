# The default `cores` ignored CPU limits

`hardware_concurrency` counts the machine's processors. Pinned to one, a server started 32 shards and 154 threads. The rule for polling read only the quota of the root control group, so it missed systemd's `CPUQuota`.

Both now use the affinity mask and the lowest quota of the process's control group and its ancestors.
