# A failing call of the C API aborted an exit handler

Found by an independent tester (a model).

**Symptom.** "free(): double free detected".

**Cause.** `exit` destroys thread-local objects before it runs the handlers, and the error message was a string.

**Fix.** It is an array of 8 KiB, which cuts a longer message.

**Test.** `test_exit_handler_of_the_c_library_can_get_an_error`.
