# After a clock jump, a restore took an older version

The simulator found it, and an independent tester (a model) repeated it on real servers with a clock that was an hour ahead for half a second. Versions were ordered by their times of removal.

An entry now stores the version of its directory, which orders the removals from one directory. `--since` and `--until` still select by the stored time, and so does the choice between
entries of different directories. It needs feature version 6.

The first attempt made that version part of the step's identity. `RandomLeaseTest` caught it: a change of another name in the directory made the recovery of a staged commit refuse its own prepared step.
It also gave the interior of a removed sealed tree no version, so a reviewer (a model) got a replaced draft in place of the sealed file.

Tests: `TrashTest.NewestVersionWinsAlthoughTheClockWentBack`, `TrashTest.SealedFileIsNewerThanTheDraftThatItReplaced`.
