# A rename admitted a second mount to a SQLite database

Found by an independent tester (a model).

**Symptom.** While the directory of a database in WAL mode was renamed repeatedly, a second mount was admitted and
committed rows were lost.

**Cause.** The guard looked up the database by the path of its index, and took a missing path for a missing database.

**Fix.** It finds the directory, confirms that the index is in it, and looks the database up there. Otherwise it
repeats, and finally refuses the lock.

**Test.** `AnotherMountIsRefusedWhileTheDirectoryIsRenamed`.

**Cost.** Not measured: one more lookup per connection.
