# A guard after a lapse replaces the timers of calls

**Problem.** A job on a host that is cut off can publish the half-written output of its rerun. Release 0.3.0 timed each system call, through `/proc`, and refused one that had waited 3 s beside a truncation of its file.
That stopped 2 of 6 ways to publish, because a program usually waits in an earlier call. It also took every wait for an outage: after a pause of the servers, 9 of 24 healthy overwrites gave `EIO`, and each 1,000 seeds of the simulator had a few false refusals.

[`host evict`](host-eviction.md) is exact, but needs a scheduler. The guard is the default without one. [The manual](../docs/eviction.md#the-guard-after-a-lapse) has its rules.

## Options

| Option | Verdict |
| --- | --- |
| Evict after a timeout | Rejected. At 3 s, each outage would fail every open output of the host |
| Time each call | Deleted, for the reasons above |
| **Guard all calls of a client for 10 s after it has lapsed** | Chosen. It needs no `/proc`. A healthy call in those 10 s can fail |

A relay's ticks tell whether unanswered heartbeats were a lapse. For other requests:

| Option | Verdict |
| --- | --- |
| Ask any relay after a slow request | Rejected. A partition without a majority would count as a lapse, and so would a leader that holds the request |
| Send the silence with each attempt | Rejected. An attempt that waits in a socket or a handshake carries too low a value |
| **Each response reports the leader's handling time and its last outage** | Chosen. The fields are absent in normal operation. Servers of 0.3.0 omit them, which gives that release's rule without further code |
| Measure the silence of each call | Rejected. A call that waits in its own client's queue would lapse while others are answered. The silence is that of a group |

## Result

One mount was cut off for 11 s, while reruns on another wrote half of their outputs. Each row is one run. The column of 0.3.0 is from the same script.

| The cut-off job's call | 0.3.0 | Guard |
| --- | --- | --- |
| `os.rename`, `mv` | `EIO` | `EIO` |
| `shutil.move` | Half published | `EIO` |
| `mv`, and the rerun removes the file first | Half published | `EIO`, but half published if the rerun has closed it |
| `mv` 1 s before the outage ends, or 4 s after it | Half published | `EIO` |
| `mv` 15 s after it | Half published | Half published |
| A healthy overwrite, 2 s after the outage, of a file that the other mount has truncated during it | Not measured | `EIO` |
| `echo x > status` through a pause of all servers for 5 s | 9 of 24 fail | 0 of 12 fail |

## What failed

- Changes first waited for the next heartbeat whenever one was overdue. Two tests that discard only heartbeats hung, as a client would whose relays are stuck. A change is now sent with the last contact as its limit, and only its refusal waits, for at most 5 s.
- A link that waited for another partition's writer counted as a lapse, because its leader answers with a retryable error. Each error of a leader now reports its handling time.
- The limit first moved later by the possible drift of the clocks, as under the timers. It then missed a rerun in the first second of an outage. It is now the estimate at the last contact, and heartbeats carry the servers' time.
- The ages in a response are too low if it has waited for a paused client. Such a pause is now a lapse by itself.
- A change that was sent during a second lapse took that one's last contact as its limit, although the first guard continued.
- The refusal of a guarded rename of a file was final. Seeds `library` 75000128 and 75000151 exchanged that file with a directory after its lookup, and the servers refuse a directory for any old limit. The client now looks its operands up again, up to twice.
- A daemon that was killed in its first second had saved no contact.

## The false refusals of the simulator

A debugger showed that seeds `projects` 73000297, `coding` 73000187 and `snapshots` 73000906 each reach the repetition of a call that has lasted 3 s. The rest of this table is from their logs.

| Seed | Cause | Now |
| --- | --- | --- |
| `projects` 73000297, `library` 72000440 | A slow call of a client that was in contact. In the first, only that client changes the file | No lapse. Own truncations are exempt |
| `snapshots` 73000906 | A slow exchange of directories beside truncations by other clients | No lapse |
| `coding` 73000187, `projects` 70000595 | A slow call, and an earlier truncation under a clock that was ahead | It takes a real lapse, and a time that the client has not seen |
| `coding` 314970427 | The slow first change of a `File`, after an unseen truncation | Only a truncation since the last contact counts |

## What remains

- The guard compares the servers' times. A truncation whose time is from a clock that was over a minute ahead counts as new until that time has come.
- A creation is no truncation, so a file that the rerun has created and closed is not protected. Counting it would refuse every new file of other clients for 10 s.
- An unidentified `open` gets its `ESTALE` only if it or the lookup of its file was blocked. A window of time would also refuse its retry, which cannot be recognized if it finds another file.
- `accept` and the files below a directory are checked by the client, before its last request.
- `OutputFences` stays. It protects against the late request of a killed library process, which has no guard.
