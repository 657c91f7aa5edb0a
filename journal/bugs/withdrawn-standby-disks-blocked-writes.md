# Withdrawn standby disks blocked every write after the upgrade

An independent tester (a model) added disks while the feature version was pinned, took them out of the config, and finished the upgrade. Each server retired its data directory in favor of a disk that was
absent, and no chunk could be written.

The registry now marks a new, empty disk as unused until it has been writable. Only a disk without that mark retires the data directory. A record of an earlier release has no mark.

Test: `InitialFeatureVersionTest.WithdrawnStandbyDisksLeaveTheChunksInTheDataDirectories`.
