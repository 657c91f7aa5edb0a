# systemd could start or stop servers and mounts in the wrong order

Found by an independent tester (a model), who ran `systemd-analyze` for the first case and read the source for the second.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The server's unit had an ordering cycle if its data directory was a mount with `_netdev` | The unit preceded `remote-fs-pre.target`, and so every network mount | A generator orders it before the TetherFS mounts of `/etc/fstab` alone |
| After `--takeover`, a shutdown could stop the daemon before the users of its mount | The daemon stayed in the session of the command | It joins its predecessor's control group if that is a mount unit's |

**Cost.** A mount unit outside `/etc/fstab` needs its own `After=`.

**Tests.** `check_unit_order` in `tests/package/package_test.sh`, and `MountUnitTest`. Neither fix has run under systemd itself.
