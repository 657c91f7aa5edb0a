# Servers ran out of ports, and no log said so

Connections between servers grew with the square of `cores`. Once they had taken all local ports, `connect` failed with `EADDRNOTAVAIL`, which looked like a dead peer.
They are now [linear in `cores`](../bounded-connections.md), and the error is logged with the setting that widens the range.
