# A forced recovery ignored the backup of a removed server

**Found by** an independent tester (a model).

**Symptom.** Server 1 had the only backup, and was removed after it. With the other servers empty, every group resumed from an `EMPTY`
log.

**Cause.** The empty servers supplied the newest map, and the command asked only its servers.

**Fix.** The command also asks the removed servers of its config file. Servers report the removed ones that are connected to them, and
the command refuses while it cannot ask one. If such a server has the best log, the command recovers the control group, has it list the
server as `removing`, and plans again. The control group drops no server that is still recovering.

A removed server with an old disk used to delete its replicas as soon as the control group answered. It may now read the status of the
others, and waits until its groups serve.

**Tests.** `GroupsResumeFromTheBackupOfARemovedServer`.

**Cost.** Each status request visits the connections of its shard. Not measured.
