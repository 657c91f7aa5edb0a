# A repeated call changed its result

**Found by** an independent tester (a model).

**Symptom.** If the daemon died just before a reply, `fsync` forgot a lost write, an exchange detached a mount inside its directories, and `link` and `rename` gave errors although they had taken effect.
A permission check that spanned the takeover and the removal of an ACL used the old mask without an ACL.

**Cause.** The successor ran the handler as for a new call: after the error was consumed, on dentries that were already exchanged, and with checks of what the names now meant.

**Fix.** The error of an `FSYNC` and the success of a `RENAME` are saved in the same transaction as their effects, and a successor sends them without a handler. `link` and `rename` skip their checks if a mutation of theirs may have been applied. A node saves whether it has had an ACL.

**Test.** `FsyncReportsALostWrite`, `CheckOfARemovedAclUsesTheNewMode`, `ExchangeKeepsInnerMounts` and `LinkSucceedsDespiteALaterChown`.
