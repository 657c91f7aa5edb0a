# Clients closed connections with "malformed message" after a server restart

Found by an independent tester (a model).

**Symptom.** Twice in runs with restarts, without a failed call.

**Cause.** A leader addresses a recall by the relay's connection id, and ids restart at 1. The new connection with that
id could be in its handshake, or accept no notifications.

**Fix.** A session drops notifications unless its peer has asked for them.

**Test.** `ConnectionPoolTest.NotificationForAReusedConnectionIdKeepsTheConnectionOpen`.

**Cost.** None.
