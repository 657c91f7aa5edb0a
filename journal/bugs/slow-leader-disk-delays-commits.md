# A leader's slow disk delayed its commits

A leader sends entries at once only to its fastest majority, and always counted itself in it. With syncs of 100 ms, each commit then waited for the spare member, which gets entries at the next tick: 22 ms instead of 1.1.
Leadership moves only at 750 ms, so at half of the peak the backlog grew until the fault ended.

**Fix.** The majority forms without the leader while its syncs end after their entries have committed. A first version only compared the durable index with the commit index. At a low rate the log catches up
between two proposals, and each was slow again. The leader therefore remembers whether its latest sync was late.

`publish` at half of the peak, with 100 ms added to one server's syncs, had a p99 of 122 and 145 ms, against 250 and 3,070 ms at 7d169ffa. The machine was overloaded: without the fault, the p99 ranged from 54 to 801 ms.
