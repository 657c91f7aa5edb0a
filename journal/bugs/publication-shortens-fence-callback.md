# A client's own publication let its write follow a rerun's truncation

**Found by** the simulator: `writers` seed 70000477. It is open.

**Symptom.** A record of the first attempt outlasted the truncation by the second. Its write had begun 0.25 s before the truncation, and waited through elections.

**Cause.** The same client had been linking that file for 0.35 s. A library's `link` or directory rename counts as a change that may wait for the truncating client, so `WriterFence::wait_for_changes` waits only an eighth of its age.
That limit also applies to every other change of the file. The callback was answered after 44 ms, and the write was buffered just before the truncation returned. By reading, a client's own truncation to zero has the same effect.

**Not tried.** The callback could keep waiting for an ordinary write beside a publication. That needs a proof that the write cannot wait for the publication's barrier, which waits for the truncating client.

**Test.** `simulation.KnownIssue.PublicationShortensTheFenceCallback` replays the seed, so a change of the schedule needs a new one.
