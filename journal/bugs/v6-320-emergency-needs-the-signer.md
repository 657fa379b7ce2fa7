# V6-320: no emergency change passed while the executor's signer was down

Found by a model in the [trial of the runbooks](../measurements/trial-of-the-runbooks.md).

**Symptom.** The gate's key was in Vault, and Vault was sealed. `gate --emergency` blocked a valid authorization with `create TLS certificate: ... Vault is sealed`, and `emergency draft` failed alike.
`record --emergency` exited with 1 although it had stored the result. Validators with encrypted keys cannot start without Vault either, so one outage could stop both the log and the emergency change that repairs it.

**Cause.** `client.Open` signs the client's TLS certificate. The emergency commands and the gateway opened a client first, and tolerated only the failures of its calls.

**Fix.** A client with an emergency directory signs its certificate in each handshake, so a failed signer is an unreachable log.

The first attempt did that for every command with such a configuration. With Vault sealed or paused, `status` then said "0 of 4 endpoints ready" and told the operator to start the validators.
Now only the gateway, `emergency draft`, `gate --emergency` and `record --emergency` defer the signature.

**Test.** `TestExternalSigners` kills Vault, and then drafts, passes, records and replays an authorization. It also requires that `status` names the signer. The gateway's start was tried only in the trial.
