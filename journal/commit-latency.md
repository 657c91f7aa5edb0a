# Where a commit's time goes on virtual machines

## Question

At 2,000 files/s on 12 servers, a quarter of their peak, a mutation of 7d169ffa spent 11 ms inside its server. One machine does not show that.
Is it the wake-ups of halted processors, the batching delays, or the disk? Three servers and five client hosts have the same load per server, so they suffice.
