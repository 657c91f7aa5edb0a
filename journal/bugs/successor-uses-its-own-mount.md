# A successor needed files that it could not reach

**Found by** an independent tester (a model).

**Symptom.** `--takeover` with its output on the mount hung the mount for ever. No successor started if `LD_LIBRARY_PATH` named a directory on the mount, or after the directory of the archive had been renamed.

**Cause.** No daemon answers while a successor starts. Closing standard output sent a `FLUSH`, and the dynamic loader sent a `LOOKUP`. The archive's loader got the paths of the first command line.

**Fix.** The command refuses a standard descriptor or a mapping on the mount, and a config file or key whose path leads through the mountpoint, also by a symbolic link. That now holds for a new mount too.
It removes such paths from every variable of its environment, and children start in `/`. The archive's paths at first followed `/proc/self/exe`, so a removed archive left no successor. Each process now keeps the program and its libraries open, and passes them to the loader of its children with `--preload`. That costs a descriptor per library.
The first version resolved the paths of all variables, and a reviewer (a model) showed that the command then hung if `HOME` was on a blocked mount. The second resolved only the loader's paths, and another reviewer (a model) showed that no successor started if `OPENSSL_CONF` or `TZ` reached the mount through a symbolic link: libcrypto and the C library open those at start.
Now the variables that the loader and those libraries read are resolved, and the others are compared as text. The command still blocks if one of the former names a path on another blocked mount.

**Test.** `RefusesFilesOnItsOwnMount`, `IgnoresABlockedMountInItsEnvironment`, `SuccessorSearchesNoLibraryOnItsMount`, `SuccessorOpensNoLibrarySettingsOnItsMount`, and `SuccessorsStartFromARenamedOrDeletedArchive`.
