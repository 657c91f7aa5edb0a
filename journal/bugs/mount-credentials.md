# The mount used old permissions, or relied on uid 0

Found by two independent testers (models).

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a remote `chgrp`, `fchmod` returned 0 and dropped setgid | The kernel clears the bit by its cached group, before any upcall | The daemon takes the bit from the call's argument in `/proc`, and the server decides |
| The previous owner could `linkat` a descriptor despite `fs.protected_hardlinks` | The kernel compares its cached owner | `LINK` repeats the check if the kernel's permissions are outdated |
| With root squash, `getcwd` stayed old | The daemon's lookup was refused, and it then compared only the parent | It reads the directory's own link, which needs no permission |
| With root squash, directory handles were stale below a root of mode 0711 | The kernel lists the reply to `..`, which was the root | That reply is an empty directory. The daemon's own threads open directories without a check |
| Groups after the 1,024th were ignored | A request has room for 1,024 | It gets those that the mount has most recently seen on an object, as the kernel has just checked each operand |
| A remote rename and `chmod` stalled the parent for 7 s | A lookup overtook a `FORGET`. The refresh of the permissions opened the inode by handle, and its connection waited for the caller's lock | The daemon's own threads connect nothing, and an inode that the kernel lacks is not refreshed |

`MountCredentialTest` has a test for each. `chmod` now reads `/proc` and `link` reads the file's attributes, unless the caller is root. That cost was not measured.

## Not reproduced

One run on 3 cores twice saw `ESTALE` from an `open` after a remote exchange and a local `chmod` of an ancestor. A directed load on 3 cores gave none in about
60,000 calls, before or after these changes. Three ways to that error are gone: a restart that an earlier call had noted, the refresh above, and entry timeouts.
