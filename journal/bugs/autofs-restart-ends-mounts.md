# A restart of autofs ended its mounts

Found by an independent tester (a model).

**Symptom.** Open descriptors gave `ENOTCONN` after `systemctl restart autofs`, which each upgrade of that package runs.

**Cause.** `setsid` does not leave a control group, so systemd ended the daemon and its reaper with the service that had mounted.

**Fix.** Before it mounts or takes over in the background, the process asks systemd for a scope, and waits for the move. A drop-in with `KillMode=process` would have covered only autofs, and no batch job or session.

The daemon now also sets `PR_SET_IO_FLUSHER`, which prctl(2) requires of a process in a file system's I/O path, and lowers `oom_score_adj`. No fault was reproduced for those two.

**Check.** In a guest with Linux 6.1, systemd 252 and autofs 5.1.8, a descriptor survived the restart, a takeover and a stop of the service. With release 0.3.0 it gave `ENOTCONN` after the restart. A shutdown was not run.

**Tests.** `MountUnitTest`, with a mock of systemd, and `DaemonWithCapSysResourceIsProtectedFromAMemoryShortage`.
