# `configure --leases off` was undone during an upgrade

**Found by** an independent tester (a model).

**Symptom.** The command exited 0 in a cluster that still had servers of release 0.1.0. After the upgrade, leaders read under leases.

**Cause.** A map update replaces the whole header of the map, and a leader of release 0.1.0 discards the fields that it does not know.
`are_leases_disabled` is the only field of the map that this release lacks.

**Options.**

- Refuse the command until feature version 3 is active. Leases start at that moment, so a cluster with unfit clocks would use them
  until the operator repeats the command.
- Keep the field when a replica applies an update. Replicas of the two releases would then hold different maps of one version.
- Store a second copy in a field that release 0.1.0 keeps and ignores.

**Fix.** The last: below feature version 3, the list of revoked keys also holds the id 0, which no key has. The map update that
activates the version sets the field from it and removes it, so no map enables leases in between. It also survives a downgrade to 0.1.0.
A leader that knows the field but predates this fix leaves the id in place on `--leases on`, so the next upgrade turns leases off, which is the safe side.

**Tests.** `LeaseSettingTest`, `LeaseUpgradeTest`. The upgrade with real servers of release 0.1.0 gave no lease read in 3 of 3 runs.

**Cost.** None.
