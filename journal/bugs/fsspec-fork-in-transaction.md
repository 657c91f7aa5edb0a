# A process that was forked during a transaction lost every output

Found by an independent tester (a model).

**Symptom.** The workers of a `multiprocessing.Pool` that was created in a transaction closed their files without an error, also after its end, and none appeared.

**Cause.** The child inherited fsspec's flag `_intrans` and a copy of the transaction, which never ended there.

**Fix.** The flag holds only in the process that has set it. A child publishes at `close`, as one with an unpickled file system does, so the parent's rollback does not cover its files.

**Test.** `test_forked_child_leaves_the_transaction`.
