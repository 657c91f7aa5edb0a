# Python crashed when it collected an open file

Found by an independent tester (a model).

**Symptom.** A reference cycle with an unclosed file gave `SIGSEGV`.

**Cause.** The collector finalized the pointer first, and the stream then closed the freed object.

**Fix.** `finalize_after` keeps each lower layer reachable until the finalizers above it have run, so buffered bytes are stored too. A freed pointer
cannot be passed to the library.

**Test.** `test_collection_of_a_cycle_stores_its_open_files`.
