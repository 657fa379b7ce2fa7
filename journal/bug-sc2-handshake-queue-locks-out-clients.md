# SC2: the queue of TLS handshakes locked out new clients

Found by a model that tested the archive. A regression of a fix of P14.

**Symptom.** After a pause of 10 s, a validator with two cores and 420 new connections per second answered no new client. 2,000 abandoned handshakes per second, which need no key, exhausted its file descriptors and stopped its replica.

**Cause.** Handshakes waited for a slot in an unbounded queue. Once the wait exceeded the clients' timeout, every slot went to a closed connection.

**Fix.** The spacing is undone. A handshake has no identity yet, so even a bounded queue would let anyone without a key delay or exclude all new clients at a quarter of the validator's capacity.

**Test.** `TestSimultaneousHandshakesDoNotQueue`.

**Cost.** Hundreds of simultaneous handshakes again compete with the replica for CPU time (P14).
