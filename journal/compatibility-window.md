# One release of compatibility

**Problem.** Clients and leaders had about 75 checks for feature versions 5 and 6, each with a fallback that only an old cluster ran, and CI built two old releases to test them. Every change of the write path had to keep them working.

**Decision.** A rolling upgrade and a takeover start only from the last release. The data of every release still opens. That removed about 2,150 lines with their tests and docs, and added 340.

| Removed | Instead |
| --- | --- |
| The fallbacks of clients and leaders | Servers answer no mutation or query until the control leader has raised the version to 6 |
| Callbacks of exclusive registrations | A change revokes a stored one, so a surviving mount of 0.2.0 cannot overwrite that change. Clearing the flag would have allowed it |
| Waits for the reports of version 4 clients | Those clients can only read. A stored report blocks publication at once |
| Saved state 1, and the expiry of its kernel timeouts | A takeover refuses every mount that 0.2.0 has made. The description records no time at which those timeouts had ended, so a narrower check would be a guess |
| `--readdirplus` | It had [no gain](listings.md). The kernel keeps that flag, so a takeover refuses such a mount |

**Kept.** The checks of a partition header, which replay logs. The checks in the control group's apply, in a forced recovery and in the choice of serials, which can meet a map from before version 6.
