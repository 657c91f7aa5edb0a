# Effects of lost entries replaced the commands after a forced recovery

**Found by** a review of the `any_cast` calls (a model). Shown in simulation, with an injected message.

**Symptom.** With `followers = "apply-effects"`, a lagging follower holds effects of committed entries that its log lacks. If a forced
recovery made it the leader, it applied them in place of the new commands with the same indexes, and aborted with `bad_any_cast` because
its own proposal had no result. Truncated effects, which no correct leader sends, aborted a follower too.

**Cause.** Effects were matched to entries by index alone, and their sizes were not validated.

**Fix.** Effects apply only to an entry whose term is that of the message that carried them. A leader records effects only for entries of
its own term. A truncated batch is dropped. In both cases the replica runs the command.

**Test.** `EffectChannelTest`.

**Cost.** Not measured: one pass over the headers of each batch, and a term lookup per entry, only with that setting.
