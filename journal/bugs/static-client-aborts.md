# A client with static storage duration aborted at exit

Found by an independent tester (a model).

**Symptom.** A static `BlockingFile` with buffered writes aborted its program in `exit`, and the writes were lost.

**Cause.** OpenSSL's exit handler ran before the destructor, which needed a new connection. The loggers had the same
order.

**Fix.** The library disables that handler, and creates its loggers before any static object of the program.

**Test.** `StaticClientTest`.

**Cost.** OpenSSL frees no memory at exit.
