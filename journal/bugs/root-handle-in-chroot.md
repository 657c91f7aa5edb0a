# The root handle of a mount in a chroot was stale on other mounts

Found by an independent tester (a model), as a regression of the [bound root](root-handle.md).

The temporary mount namespace must not propagate its mounts, but `MS_SLAVE` fails if `/` is no mountpoint. The daemon then kept node 1.
Its setup thread now moves to the root of that namespace with `setns`, changes the propagation there, and returns to its own root. That needs `/proc`.

Test: `MountStartupTest.RootHandleOfAMountInAChrootOpensOnOtherMounts`. Cost: not measured; a few system calls at such a mount.
