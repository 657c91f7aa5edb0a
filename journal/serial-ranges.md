# Object ids that do not repeat after a loss, without a clock

## Problem

A forced recovery or an undetected rollback loses entries that had issued ids. The serials used to jump to a value that followed from
the wall clock ([rollback-identifiers.md](rollback-identifiers.md)). Four corrections later, ids could still repeat if a clock was wrong, within 17 minutes of
two recoveries, 13 years after the format, or if every `server.backup` was restored. Any value that is a function of the restored
state and of a wrong clock repeats when both do.

## Options

They were compared by reasoning, and the last was built.

| Option | Finding |
| --- | --- |
| A random tag in each record and handle | Requests, open descriptors and inode numbers use the id alone, so only handles would be protected. Released handles have no tag |
| The history id in the serial's high bits | An undetected rollback starts no history. A few bits make siblings collide, and many leave too few serials |
| A random forward jump in each term | Serials only rise, so jumps of 2^40 exhaust a partition in 512 elections, and small ones collide |
| A random start anywhere in each term, with a list of the used ranges | A jump consumes nothing, and has all 48 bits. Chosen |

The first mutation of a term carries a random seed. Applying it records the range that ends, in one cell, and selects the first
unused serial from the seed's position. A range that reaches a used one continues after it. Released ids lie in the first range,
which starts at 0, so their handles need no change. Lease numbers have 64 bits, and advance by up to 2^40.

## What is traded

With right clocks and none of the conditions above, the previous rule was certain. This one is a probability under all conditions. A range that issues n serials contains
a given lost id with a probability of n / 2^48, so all later ranges together do with N / 2^48, for N objects.

| Objects that the partition creates after the loss | A given lost id is issued again |
| --- | --- |
| A million | 4 in a billion |
| A billion | 4 in a million |

Ranges are dense, so collisions are correlated: a lost run of L ids meets one of R later ranges with a probability of about
(N + R × L) / 2^48, and then many ids repeat. Each term with a mutation also leaves one cell permanently.

The skip by time remains within a term, because a leader whose memory was restored repeats its seed
([recovery-limits.md](recovery-limits.md#restored-memory)). A new range at each gap in the clocks would add a cell for each idle second.

## Chunk ids

They have the term, which is now in a range of its own for each [history](histories.md), and a counter with a random start. For restored
memory, the counter advances by up to 2^24, depending on the chunk's owner and checksum. A repeated id with other bytes then needs equal steps.
