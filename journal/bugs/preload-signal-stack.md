# A preloaded `unlink` overflowed a signal stack

Found by an independent tester (a model).

**Symptom.** `SIGSEGV` in a handler on a stack of 8 KiB, on any file system.

**Cause.** The library had an array of `PATH_MAX` bytes on the stack, and bound its symbols lazily.

**Fix.** The array has 1 KiB, and a longer directory takes the ordinary call. Symbols are bound at load time.

**Test.** `CallsUseLessThanFourKibibytesOfStack`.
