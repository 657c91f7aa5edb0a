# A path name added mount options

**Found by** a reviewer (a model), and reproduced by an independent tester.

**Symptom.** With the documented autofs map, the name `p,subdir=.` mounted the root, and `p,rw` overrode `ro`.

**Cause.** The map put the key into the list of options, in which the last one wins. `mount(8)` merges `ro` and `rw` before the helper runs, so the helper cannot detect the second case.

**Fix.** The source may be `CLIENT_CONFIG:/PATH`, and the map puts the key there. A second `subdir` or `project` is an error, which protects the directory of an old map, but not its flags.

**Test.** `PathInTheSourceAddsNoOption` and `ErrorNamesTheOption`. No automounter was run.
