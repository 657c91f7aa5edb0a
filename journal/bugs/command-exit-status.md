# Commands exited 0 without doing what they were asked

**Found by** independent testers (models).

| Symptom | Cause | Fix |
| --- | --- | --- |
| `fs ls >/dev/full` exited 0 | Standard output was flushed after `main` | Every command flushes and checks it |
| `fs mv /a /b/` and `fs rm /a/` acted on regular files | The slash was trimmed | It requires a directory, also for `cat` and `put` |
| `fs cat` aborted with descriptors 0 to 2 closed | The event loop got those numbers, and printing the error threw | `main` reserves them, and printing an error cannot throw |
| `cluster start` of a copy exited 0 while the original ran | The original's answers counted for the new processes, which had not yet failed to listen | If an address is busy, the command waits for that server's exit |
| `--timeout-seconds nan` was accepted | NaN passes both comparisons of a range | It is refused, also in `bench` |
| `add-server` retried a failure domain that is not UTF-8 | Servers cannot parse such a request | The command refuses it |

**Tests.** `FsCommandTest.TrailingSlashRequiresADirectory`, `FsCommandTest.FailsIfAStandardStreamIsUnusable`,
`ClusterCommandTest.StartOfACopyFailsWhileTheOriginalRuns`, `ClusterCommandTest.RefusesANanTimeoutAndAFailureDomainThatIsNotUtf8`.

**Cost.** One more lookup for `fs mv` with a trailing slash.
