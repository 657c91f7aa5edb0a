# A file's name forged lines in the log

**Found by** an independent tester (a model).

**Symptom.** The warning about an expired lock had the newlines and escape sequences of the name.

**Cause.** It lacked `escape_name`.

**Fix.** It has that now.

**Test.** `ExpiryWarningEscapesTheName`.
