# A successor knew only the servers of the config file

**Found by** an independent tester (a model).

**Symptom.** With the only listed server down, the mount worked until its daemon died, and then hung.

**Cause.** The cluster map was not saved.

**Fix.** The addresses of the last map are saved, and a successor asks them too. The config file wins for an id that both have.

**Test.** `SuccessorKnowsServersThatTheConfigFileLacks`.
