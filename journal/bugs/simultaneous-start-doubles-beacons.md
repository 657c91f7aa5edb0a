# Servers that started at the same time sent twice the idle batches

**Symptom.** In virtual time, about 1 run in 10 of three idle servers with four shards sent 1,520 batches in 10 s instead of 800. The test had been changed to start its servers 7 ms apart.

**Cause.** The first guess was a beacon that just misses each tick of its receiver. A trace showed beacons that named 3 of the 4 shards. The shards of a server ticked in the same instant, in a changing order.
One reported just after a beacon, then just before the next, and then just after the third, which omitted it. Its peers asked for a reply, the extra tick changed the order again, and the next shard was omitted.

**Fix.** A report that finds the shard's previous one waiting for a whole interval also counts for the following beacon. As before, no beacon names a shard later than one interval after its report.

**Test.** `IdleShardsShareOneBeaconPerPairOfServers`, with simultaneous starts again.
