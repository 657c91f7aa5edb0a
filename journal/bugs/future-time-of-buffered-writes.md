# Buffered writes kept the time of a repaired clock

Found by an independent tester (a model).

**Symptom.** After one server's clock had been a day ahead for a second, a library client showed that time for every file
with buffered writes, and each flush lowered the change time.

**Cause.** Buffered writes were dated by the highest server time that the client had ever seen.

**Fix.** Their estimate drops a time that a later response shows to be a minute ahead. Request ids keep the highest time,
because a session horizon may have reached it.

**Test.** `BufferedWriteDoesNotKeepTheTimeOfARepairedClock`.

**Cost.** None.
