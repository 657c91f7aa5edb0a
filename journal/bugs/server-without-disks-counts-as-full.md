# A server without disks counted as full

A tester (a model) failed the only data disk of one of three servers. Writes succeeded with two copies, but `df` showed a size of 0, and `status` reported a lack of space.

Such a server reports a size of 1 byte, so that the planner moves its groups away. The sum of the file system's space took that for the smallest failure domain.
A review found a worse effect: the same sum gave a fill of 100%, at which the trash is evicted.

Writes treat the server like an unreachable one, so the sum now does too, and leaves it out. `status` names the missing copies instead.
