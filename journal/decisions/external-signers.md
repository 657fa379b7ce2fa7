# Keys in ssh-agent and Vault

## The problem

In a trial of release 0.5, two plaintext files on laptops could replace every policy and validator. URIs such as `hashivault:` were opened as file names.
Key paths appear in many commands, in `client.toml`, in `node.toml` and as `NAME.key` in an attestor's directory.

## How a key is named

| Option | For | Against |
|---|---|---|
| A URI in place of the path | Familiar from cosign | Each of those places resolves relative paths, and the attestor lists a directory. A URI has no room for the public key, so even `restrictions place` would call Vault to learn who signs |
| New flags and settings for each signer | Explicit | Two more flags on each command that signs |
| **The key file names the signer** | No flag or setting changes. The file states the public key and the version | One more file to create |

With the public key in the file, every external signature is verified before it is used. A rotated Transit key would otherwise sign with its new version, and the log would report an unknown key much later.
The file has no address. Vault's client sends its token to any address that it is given, so a file from a colleague must not choose it.

## The interface

The design review proposed to give `signing.Signer` a context and an error. That interface has about 25 callers in consensus, the ledger and the archive, whose key is always in memory, and none of which could act on an error.
So `Signer` stays, and `signing.Key` is the fallible one. `UseKey` and `SignWithKey` lend a `Key` to the existing builders, and return its first error in place of their result.
That kept `SignAttestation`, `ProveOperatorKey`, `SignClaim` and `Draft.Sign` as they were. Only `Client.SignExport` changed its signature.

A first plan left the client's key in memory. But a reviewer has one key for TLS and for resolutions, and an attestor's server proves its attesting key in TLS. So TLS signs through `Key` too.

## The validator

A remote signer signs whatever a compromised host asks, and a round of 13 ms has no room for a call. The key is therefore decrypted into memory.
The validator reads its key files in each epoch. Decrypting there would have let an outage of Vault stop all validators at once, at an epoch change. So keys are cached by their public key,
and the file states that key in plaintext, which also selects between `key_file` and `next_key_file` without a call. The test counts the calls in Vault's audit log.

## Measurements

`governance prepare-operator` with a genesis of 64 validators, with OpenSSH's agent and Vault 2.0.1 on loopback. Each figure is the mean of 20 runs, in three alternating sets on two busy cores.

| Key | ms per command |
|---|---|
| Plaintext file | 124, 128, 176 |
| ssh-agent | 112, 138, 198 |
| Vault signs | 130, 137, 154 |
| Vault decrypts | 139, 154, 151 |

The differences are within the noise of starting the process. Vault's client and `x/crypto/ssh` add 1.4 MB to an executable of 90 MB.
With Vault paused, a command failed after 10.1 s and named it.

No hardware token was tried. FIDO keys are refused, because they sign the digest of an application ID, flags and a counter together with the message, which every verifier would have to learn.
