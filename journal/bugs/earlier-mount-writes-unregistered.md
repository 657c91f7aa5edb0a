# A mount of an earlier release could write after the upgrade

**Found by** an independent tester (a model).

**Symptom.** A job stores to a mapping on a mount of 42d504e, and another mount publishes the file without those bytes. That stayed possible however long ago the servers were upgraded.

**Cause.** Such a client registers no writer, and the servers served it like any other.

**Fix.** From feature version 6 on, the servers treat it as if its key were read-only. They also give it no grants and refuse its check for write access, so its `open` fails before the kernel can accept a byte.
A cluster that is upgraded to that version first keeps accepting such clients, until every server has answered and none has had a request from one for 10 minutes.

| Option | Finding |
| --- | --- |
| Refuse it at the activation | Its open descriptors keep accepting writes that can then never be stored, which is the bug for every running job |
| Delay the version until it is gone | One old mount would withhold every other fix of that version |
| Refuse its connections | Reading is safe, and an error that names no operation is harder to trace |

**Cost.** Such a client gets `EPERM` for every change, and caches no names or attributes.

**What remains.** [The mounts that run through the upgrade](../upgrade-window.md#what-remains-and-why).

**Tests.** `UnregisteredWriterTest`, `PlannerTest.UpgradeAcceptsUnregisteredWritersUntilNoServerHasOne`, and `tests/upgrade/earlier_mount.py` with the real release.
