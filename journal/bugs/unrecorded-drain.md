# The drain of a server that was being removed was not recorded

**Found by** an independent tester (a model), from the code. A unit test confirmed it.

**Symptom.** `drain` of a `removing` server said that it could be stopped. A drain of one of its peers then said the same, although
stopping both costs their groups the majority. A drained `lost` or `joining` server became `active` by itself.

**Cause.** A drain was a state, and these servers had another.

**Fix.** Every drain stores the server's start id, which release 0.1.0 keeps too. The majority check counts each server with such an id
as stopped, until it restarts or is undrained. A lost or joining server with one becomes `drained`.

**Tests.** `DrainTest.CountsForAServerThatIsBeingRemovedUntilItRestarts`, `DrainTest.LostServerRejoinsAsDrained`.

**Cost.** None.
