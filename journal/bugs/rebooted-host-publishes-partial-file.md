# A rebooted host published a partial file

**Symptom.** A job exited with status 0 while its mount's connection ended. After a reboot, that host published 1,000 of the file's 2,000 bytes. An independent tester (a model) showed it, and 42d504e had refused that rename.

**Cause.** A new boot id ended the `abandoned` mark for that host's own calls, as if the job had died in the crash.

**Fix.** A reboot ends no mark. Programs that rename their files after a crash, such as logrotate, need `fs incomplete accept` or `host declare-dead` first.

**Tests.** `NoBootOfTheWritersHostPublishesAnAbandonedFile`. The simulator's two publication checkers have lost their exemption for rebooted hosts.
