# `declare-dead` called a dead host running, and a long path failed `fs incomplete list`

**Symptom.** If a leader changed during `host declare-dead`, it exited with status 1. One path of over 64 KiB failed the whole listing. Independent testers (models) found both.

**Cause.** The start of a term counts as a message from every session. The listing returned the error of any path.

**Fix.** A leader that has not yet heard from such a session asks the command to try again, for up to 10 s. The listing shows that file by its id.

**Test.** `DeclarationWaitsUntilANewLeaderCanTell`. The listing has none.
