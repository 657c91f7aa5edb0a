# One future change time makes outputs older than unrelated inputs

Found by an independent tester (a model).

**Symptom.** A corrected clock jump had left a file with a future change time, and one server was 5 s behind. A client read the file's
attributes as that time came within a minute. For 5 s, outputs were up to 60 s older than the new inputs that their writer had read.

**Cause.** A leader advanced its clock to a stored change time that is at most a minute ahead, and stamps new files with it. A server
that is behind ignores that time in a request, because it is over a minute ahead of its own clock.

**Failed fix.** [Extending this to listings](listing-does-not-advance-clock.md) let every listing trigger it.

**Fix.** Reads advanced the clock only because a restarted server has not applied the commands behind its stored times. The partition's header now
holds the time of the last command, and a leader observes that when it is elected. From feature version 5, no read advances the clock.
[One limit remains](../limit-timestamps.md#the-limit-on-a-clocks-lead).

**Tests.** `QueryClockTest`.

**Cost.** A busy partition writes its header at least every 4 ms. Every create already does. An election can advance the clock by 4 ms.
