# `df` overstated the space of unequal servers

An independent tester (a model) got `ENOSPC` after 460 of the 797 MiB that `df` had shown for 4+2 on six servers, one of them small. The sum limited each domain to m fragments of a stripe, but not each server to one.

It now applies both limits. That alone gave 227 MiB where 484 could be written, which would have purged the trash far too early: chunks that find no stripe stay replicated on the other servers. So the rest of the space counts for replicas.

Test: `FileSystemSpaceTest.ServerHoldsOneFragmentOfEachStripe`.
