# Every local user could read a moved store

**Found by** an independent tester (a model).

**Symptom.** After the content of `data` had moved to the root of another disk, any user found private files in the tables of the store.

**Cause.** The tables have the mode 644, and only the first start made `data` private.

**Fix.** Each start sets the mode of `store` to 700.

**Test.** `StoreIsPrivateInAPublicDataDirectory`.
