# SIGTERM during startup left a dead mount

Found by an independent tester (a model). A signal sent as soon as the mount was visible killed the daemon, and calls on the mount gave `ENOTCONN`.

The daemon installed its handlers only after mounting. It now blocks SIGINT, SIGTERM and SIGHUP from before the mount until they are installed.

Test: `MountStartupTest.SigtermBeforeTheFirstUpcallUnmounts`. Cost: those signals do not end a `mount(2)` that hangs.
