# The client took squashed root for root

**Found by** an independent tester (a model).

**Symptom.** With a key that squashes root, root listed, restored and purged trash below private directories, and a refused `fs seal` had sealed a part of its tree. By reading, `fs seal /` sealed a key's whole project.

**Cause.** These checks are in the client, which compared the caller's uid with 0, and the root with that of the file system.

**Fix.** They use `Session::get_effective_uid` and the key's root. A modified client can still state any other user, as docs/security.md says.

**Test.** `SquashedRootSeesNoTrashBelowAPrivateDirectory`, `SquashedRootSealsNothingBesideAForeignFile` and `KeyDoesNotSealItsRoot`.
