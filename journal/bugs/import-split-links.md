# `fs import --overwrite` kept two source files on one object

Found by an independent tester (a model).

**Symptom.** Two formerly linked names kept one object, with the owner and mode of either.

**Cause.** Only link counts were compared, and those include links outside the source.

**Fix.** The first source inode claims an existing object, and any other gets a new one. That takes memory for each kept object with several names.

**Test.** `SeparatesNamesThatTheSourceNoLongerLinks`.
