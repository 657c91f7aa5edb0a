# A writable open of the C API missed the unstored writes of others

Found by an independent tester (a model).

**Symptom.** Mapped stores of a mount reappeared after `O_TRUNC`, and a write at the end replaced a buffered one.

**Cause.** The barrier ran at the first write, after the truncation and after the size was read.

**Fix.** The open runs it, as on a mount. It costs a request only if the file has writers.

**Test.** `test_writable_open_follows_the_buffered_writes_of_another_client`.
