# The C API could not publish a large file over a slow link

Found by an independent tester (a model).

**Symptom.** At 8 Mbit/s, a publication of 48 MiB failed after 30 s without a fault.

**Cause.** The flush had one timeout for the whole buffer.

**Fix.** It starts again after each timeout in which a block was committed. An outage during a flush can take two timeouts to report.

**Test.** `FlushContinuesOnlyWhileEachTimeoutStoresBytes`.
