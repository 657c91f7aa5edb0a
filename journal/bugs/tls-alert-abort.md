# A TLS alert before authentication aborted a server

**Found by** an independent tester (a model).

**Symptom.** A connection without a key sent a ClientHello, then a plaintext `close_notify` and one more byte. The server failed
the check "earlier TLS input has been used up". A listener at a dead server's address did the same to the processes that dialed it.

**Cause.** The session's BIO set its retry flag when the input ran out, and never cleared it. `SSL_get_error` consults that flag
before it reports a shutdown, so it returned `SSL_ERROR_WANT_READ`. The session stayed in its handshake with unread input.

**Fix.** Each read clears the flag. Independently, a session now fails if OpenSSL asks for input while some is unread, so the
invariant no longer depends on OpenSSL. A completed handshake without a verified peer fails too, instead of reaching a check.

**Tests.** `TlsSessionTest.CloseNotifyBeforeFurtherInputFailsTheHandshake`, and the fuzz target `tls_handshake`, which edits both
directions. The earlier targets all started after TLS.

**Cost.** Not measured: one flag update per read.
