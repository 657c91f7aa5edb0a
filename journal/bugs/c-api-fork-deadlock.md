# A forked child hung in its first call

Found by an independent tester (a model).

**Symptom.** 2 of 31 programs that forked while a thread was connecting had a worker that never returned.

**Cause.** The child inherited a lock of OpenSSL that a thread of the library held.

**Fix.** Handlers of `pthread_atfork` wait until no connection is being opened or closed and no event loop runs a callback. Each iteration of a loop
takes one uncontended mutex, and a fork can wait for a client that is closing.

**Test.** `test_child_that_is_forked_while_other_threads_connect_can_connect`.
