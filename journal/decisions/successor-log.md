# The successor log

## Problem

After a loss of confirmed entries, the manual said only "create a new genesis". That genesis had no link to the old log, needed every client and policy to be entered again,
and could commit at once, although the lost entries might have revoked a client or suspended a domain.

## Decision

`declog successor` copies the latest surviving configuration into a genesis that names the old log and checkpoint. A genesis with a predecessor loads only with the operators' threshold of signatures,
and its ledger starts with every domain suspended. The new log ID separates all signatures, so no further rule is needed to void the old authorizations.

Each operator repeats the same command, which computes the genesis again and signs only an equal file. So there is no draft format, and nobody signs a configuration that another person has edited.

## Options

| Option | Result |
|---|---|
| Continue the log in a new epoch | Not built. Epoch numbers and indexes would collide with the lost ones, and operators could truncate history |
| A flag of `init` or `genesis` | Those take keys and policies from flags. The successor takes them from the old log, so they share almost no argument |
| Embed the proof that the signers are the old operators | Not built. Checking it still needs the old genesis, and whoever has that can repeat the command |
| Drop the profiles instead of suspending | It needs no ledger change, but costs a calibration of every domain |
| Keep the exemptions | They authorize changes without a decision, and a lost entry may have ended them |

Only a genesis with the new field changes the ledger's first state, and earlier releases refuse that file, so no rule needs a version.

## Cost

Other logs pay nothing. The whole procedure, with three starts of four validator processes, takes about 11 s in `TestSuccessorLog`.
Attestors must sign again, and operators must repeat the lost governance actions. The signatures are part of the log ID, so that is known only after the last one.
Without tests and generated code, 284 lines were added and 3 removed.
