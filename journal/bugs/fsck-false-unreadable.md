# fsck called readable files unreadable

A tester (a model) flipped one bit in different blocks of three fragments of each 4+2 stripe. Until the repair ended, `fsck` reported 25 of 30 files as unreadable,
although every byte could be decoded. An administrator could have deleted them.

A stripe's record marks whole fragments as damaged, but decoding works by block. `fsck` now takes the marks as a suspicion, and reads such a chunk before it reports it.
