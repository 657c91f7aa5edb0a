# Commands misread their arguments

**Found by** an independent tester (a model).

**Symptom.** `remove-server 010` removed server 8. `project create "" NAME` took `/`, and an empty number changed nothing. `disk add` stored another path for one that is not UTF-8.
`fs rm --sealed-tree` removed an unsealed file. `fs put` and `fs mkdir` ignored the umask.

**Cause.** The parser converts integers with the base 0, and takes an empty argument for a default. The other commands lacked a check, or passed default options.

**Fix.** `normalize_arguments` makes every integer decimal and refuses empty numbers and positional arguments. The three commands check their input or pass the umask.

**Test.** `ArgumentTest`, `SealedTreeOptionRemovesNoUnsealedFile` and `PutAndMkdirApplyTheUmask`.
