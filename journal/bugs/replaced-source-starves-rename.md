# The rename of a repeatedly replaced name failed

Found by an independent tester (a model).

**Symptom.** A writer replaced its log every 0.3 s. A rename of that name on another mount gave `EIO` after 10 s.

**Cause.** The write barrier restarted for each new file, and each was replaced before its first commit.

**Fix.** After three restarts the barrier keeps its time. It then ignores only reports that are newer than the start of
the rename, as it does for one file with a steady writer. Restarting the timeout instead would let the rename wait
forever.

**Test.** `RenameOfARepeatedlyReplacedSourceSucceeds`.

**Cost.** Such a rename takes 1.1 to 1.3 s, and may move a file whose concurrent writes are still buffered.
