# Authentication and encryption

## Problem

Every connection must be private and mutually authenticated, within a budget of 20 µs of server CPU per operation. A client
must not be able to pose as a server, nor one server as another. Any key must be replaceable while the cluster serves.

All figures are from an AMD EPYC machine with 32 cores at a load average of 30 to 60, with OpenSSL 3.0.22. Ranges cover three
runs. They are noisy and probably high.

## What a key is

| Option | Result |
| --- | --- |
| One pre-shared key per role | Cheapest handshake, but every client knows the secret that proves a server to it, and one host cannot be revoked. Not built. |
| A self-signed key per holder, all listed in the control group | No authority to guard, but the map grows with the clients, and a server must be known before it can connect. Not built. |
| One authority, with role, server id and root squash in the certificate | Chosen. Issuing needs no server. The map holds only revocations and later authorities. |

P-256 was chosen over Ed25519 because `openssl speed` verified 10,700 signatures a second against 6,300, and signed 28,200
against 15,900. Certificates never expire, so a wrong clock cannot lock a host out. Verification is one signature check against
a list of authorities, not OpenSSL's chain building: there is no chain, so a client key can sign nothing that is trusted.

Trust is the union of the key file's authorities and the map's, less the revoked ids. Both lists in the map only grow, so the
order in which a process learns them does not matter. Retiring an authority is revoking its id. Cross-signing would let servers
move to a new authority before clients; ordering the steps, and refusing the wrong order, needs no chains.

## Cost

An echo server on one event loop, over loopback, against the plaintext transport of commit 4d0596b. CPU is that of the server's
loop thread.

| Case | Plaintext | TLS |
| --- | --- | --- |
| 100-byte requests, one at a time | 10.7 to 13.0 µs | 14.6 to 16.7 µs |
| 100-byte requests, 16 connections with 32 in flight | 0.30 to 0.37 µs | 0.50 to 0.53 µs |
| 4 MB frames, one connection | 1.7 to 2.5 GB/s | 1.0 to 1.2 GB/s |
| A new connection: server loop | 61 to 72 µs | 230 to 320 µs |
| A new connection: handshake thread | | 1.1 to 1.3 ms |
| A new connection: client | 82 to 100 µs | 1.3 to 1.6 ms |
| Memory of an idle connection, both ends together | 7 KiB | 51 KiB |

The frames of one loop iteration share a record and a system call, so the cost of a record, about 2 µs each way, is paid per
batch. AES-128-GCM alone ran at 2.7 GB/s. Together with the plaintext cost that predicts 1.0 to 1.3 GB/s per loop, so bulk
transfer is bound by the cipher and the kernel, and scales with loops.

OpenSSL works on buffers through a BIO of our own. A socket BIO makes a system call per record, and a memory BIO adds a copy each
way. Large frames are encrypted 256 KiB at a time as the socket drains, so a backlog is not held twice. OpenSSL does not change
the traffic key by itself, so the session does it every 2^23 records.

The public-key arithmetic is only a part of a handshake's millisecond; the rest was not profiled. Session resumption and
kernel TLS were not tried. Resumption is the next step if reconnects matter: one thread completes only 750 to 950 handshakes a
second, and each client connects to every shard.

## Handshakes must not cause elections

At over a millisecond each, a few hundred handshakes in a row on a loop would outlast the failure detector. The listener
therefore does only I/O and passes the cryptography to threads. They take handshakes that have begun first, and then the newest
connection. By reasoning, not measurement: a client abandons a silent connection after 1 s, so under overload a FIFO queue would
serve only connections that are about to be abandoned.

`bench mix --clients 1000 --rate 5000`, which is 2,000 library clients connecting to 3 servers of 4 loops, left all 49 groups in
their first term.

## Rotation

A process checks its key file with one `stat` per new connection, which needs no timer or signal. Existing connections keep the
old key until it is revoked. Rotating and revoking the keys of three servers in turn showed clients no error, but raised the sum
of the 49 groups' terms from 49 to 122: a closed connection is what tells followers that a leader has died. Opening the new
connection before the old one closes would avoid those elections, and was not built.

## Root squash

Replacing id 0 was not enough. A request may state that it comes through an open descriptor, which skips the permission check,
so a squashed host could still have written root's files. Checking every descriptor request would break a file whose mode
changed after the open, and protects nothing, because the host can state any other user's id. The check therefore applies only
to files that root owns.

Chunk reads still carry no credentials, and chunk ids are sequential. Closing that needs an unguessable token in each chunk
reference, checked by the chunk group. Until then [the manual](../docs/security.md) says that root squash protects integrity and
not secrecy.
