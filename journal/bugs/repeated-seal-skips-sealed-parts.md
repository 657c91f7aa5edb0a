# A repeated seal skipped the sealed parts of its tree

**Found by** two independent testers (models).

**Symptom.** After a forced recovery had lost inner seals, `fs seal` exited with 0 and sealed nothing, and the files stayed writable. After an interrupted run, it accepted a sealed file whose second link had been moved out of the tree.

**Cause.** The client stopped at each sealed object.

**Fix.** It reads the whole tree, counts the links of sealed files too, and seals whatever is unsealed. A tree that is completely sealed needs no check of links.

**Cost.** A repeated run reads as much as the first, and needs permission to list every directory.

**Tests.** `RepeatedSealRefusesASealedFileWithALinkFromOutside` and `RepeatedSealRestoresALostSeal`.
