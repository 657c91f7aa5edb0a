# A root-squashed mount could neither release nor report

**Symptom.** After `chown root` of a file that a squashed mount was writing, other mounts hung in `open` and `rename`, or the complete file became `abandoned`. Independent testers (models) found both.

**Cause.** The permission check of a write also refused a `RELEASE` and a `REPORT_LOSS`.

**Fix.** From feature version 6, neither needs a permission if the session has a registration, a fence or a failure mark on the file. It costs nothing.

**Test.** `RefusedSessionCanReleaseAndReport`.
