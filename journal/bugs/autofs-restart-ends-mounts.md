# A restart of autofs ended its mounts

Found by an independent tester (a model).

**Symptom.** Open descriptors gave `ENOTCONN` after `systemctl restart autofs`, which each upgrade of that package runs.

**Cause.** `setsid` does not leave a control group, so systemd ended the daemon and its reaper with the service that had mounted.

**Fix.** Before it mounts or takes over in the background, the process asks systemd for a scope, and waits for the move. A drop-in with `KillMode=process` would have covered only autofs, and no batch job or session.

The daemon now also sets `PR_SET_IO_FLUSHER`, which prctl(2) requires of a process in a file system's I/O path, and lowers `oom_score_adj`. No fault was reproduced for those two.

**Tests.** `MountUnitTest`, with a mock of systemd, and `DaemonWithCapSysResourceIsProtectedFromAMemoryShortage`.
