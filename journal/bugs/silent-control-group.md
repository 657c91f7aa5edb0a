# The control group once gave no answer for 10 s

**Found by** the black-box test, once, at a load average of 220 on 32 cores, while a server recovered from an empty disk.

**Attempt.** Three servers shared one processor with 7 busy loops. Each round drained a server, killed it, deleted its data, started it, and
ran `undrain` four times. All 128 commands succeeded, the slowest in 1.0 s.

**State.** Not reproduced, so there is no fix and no test. A leader is replaced after 225 ms of silence, which starved processes can cause
repeatedly, but that cause is a guess.
