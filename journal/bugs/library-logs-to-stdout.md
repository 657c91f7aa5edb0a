# The library logged to the application's standard output

Found by an independent tester (a model).

**Symptom.** Warnings were mixed into a program's output.

**Cause.** That is where spdlog's default logger writes, and only the command line tool replaced it.

**Fix.** Library code logs to standard error, unless the program has installed a named default logger. Replacing the
default would have moved the program's own messages.

**Test.** `LostWriteIsLoggedToStandardError`.

**Cost.** None.
