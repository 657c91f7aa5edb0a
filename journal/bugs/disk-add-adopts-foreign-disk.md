# `disk add` gave a server the disk of another

**Found by** a reviewer (a model), in the manual.

**Symptom.** A device of server 2 with a corrupt `disk-identity` is mounted at the path of a failed disk of server 1. `disk add` accepted it, and server 1 deleted the chunks that it did not need.

**Cause.** The identity file was the only record of the owner, so the command judged by the path.

**Fix.** A server creates an empty file `owner-FILESYSTEM-SERVER` on each disk that it attaches. The information is in the name, which a corrupt data block cannot change. `disk add` accepts a corrupt identity only beside
that file.

**Cost.** A disk whose identity became corrupt before this release attached it is refused, until the operator has checked the device and created the file.

**Test.** `DataDiskTest.AdditionRefusesAForeignDiskWithACorruptIdentity`.
