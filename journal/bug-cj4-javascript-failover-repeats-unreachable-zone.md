# CJ4: the JavaScript client kept trying every unreachable validator

**Found** by a model that tested the clients. d22e779 has it too.

**Symptom.** With 5 adjacent validators of 16 paused, every 11th poll for a resolution timed out after 10 s.

**Cause.** Each failure advanced to the next endpoint, and none was remembered.

**Fix.** The client shuffles its endpoints, and tries those last whose handshake has failed: at most a third, so that it keeps trying honest ones. Each unreachable endpoint still costs 3 s once.

**Test.** `verifier-js/check-client.js`.

**Cost.** A recovered validator is not used again until the others fail.
