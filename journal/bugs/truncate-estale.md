# `truncate` gave `ESTALE` for a name that always existed

Found by an independent tester (a model).

**Symptom.** It failed while another mount kept replacing the name.

**Cause.** The file lost its last name between the lookup and the `SETATTR`, and the request that checks permissions
refuses such a file.

**Fix.** The daemon then checks the permission separately, and truncates the file as through a descriptor.

**Test.** `TruncationSucceedsWhileItsNameIsReplaced`.

**Cost.** Not measured: two more requests in that race.
