# Recursive fsspec `rm` deleted through a symbolic link

Found by an independent tester (a model).

**Symptom.** Another client moved a subdirectory away and left a link. `rm` emptied the moved directory.

**Cause.** The type came from the listing of the parent, and the descent was by path.

**Fix.** Each name is removed by `tetherfs_remove_without_following`, which refuses a link in any directory of the path. One native call for the
whole tree was rejected, because Ctrl-C could not stop it. A directory with entries costs one refused removal.

**Test.** `test_removal_follows_no_link_that_appears_meanwhile`.
