# K3x: one liar made the retry of a commit invalid

Found by a model that tested the clients. After an attestor's key had changed twice, 8 of 100 retries ended with `ErrInvalid`.
The client took one refusal and its own failed check of the attestation as a proof, although the proposal was decided under an earlier key.

**Fix.** The local check supplies only the text, and the error needs `f+1` validators.

**Test.** `TestBadAttestationIsFinalOnlyWithAClaimQuorum`. **Cost.** A bad attestation is uploaded `f+1` times.
