# A refused certificate was not named

**Found by** a model that tested 0.6.0, and one that read its code.

**Symptom.** With an expired certificate, `status` said only "the connection is closed". A router with a certificate
of another authority never joined, and no node logged anything.

**Cause.** In TLS 1.3 the client gets the alert at its first read, which treated every error as the end of the stream.
The server suppressed its failed handshakes, and a sender logged a refused stream at debug level.

**Fix.** The error of a read is part of the call's status, and a timeout names the last failure to connect. Both ends
warn of a failed handshake, identity or stream, once per peer and reason in ten minutes.

**Test.** `test_both_ends_name_a_certificate_of_another_authority_once`, `test_refused_stream_is_logged_by_its_sender`;
the case of this name.
