# `top` showed creations as writes, under `(removed)`

Found by an independent tester (a model).

**Symptom.** A job that only created and unlinked empty files had the main operation `write`, and half of its load had no directory.

**Cause.** A `WriteRequest` without bytes releases a registration or a fence. It names only the file, whose path was gone when `top` resolved it.

**Fix.** Such a request is the operation `update_writer`, which is the main one only if there is no other. The samples of a removed file are divided among the directories of its partition in which the same client and user changed names.
An exact directory would need a lookup for each sampled request on the server.

**Test.** `TopAttributesTemporaryFilesToTheirCreationAndDirectory`.
