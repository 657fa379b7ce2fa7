# Go's Submit, the JavaScript client and the plain API store secrets

- A known issue of the last release: only commands ran the scan.
- Fix: `Submit` scans before it sends, and the validator that receives a proposal scans it before it is ordered. The scan is no rule of the ledger, so stored entries are unaffected and no validator gains a veto.
  Both look for an earlier decision before they refuse.
- A validator now decodes what any proposer sends. Members are read in segments of 16 MiB, dictionaries are limited, a decoder's panic is a refusal, and a scan ends with its request.
  Scans of more than 1 MiB of work wait in a queue of their own, with two slots and one turn for each client. Digests of clean content are cached.
- Tests: `TestSecretIsNeverSent`, `TestValidatorRefusesSecrets`, `TestLongScansDoNotBlockOtherProposals`, `TestInterruptedScanHasNoResult`.
- The JavaScript client's request timeout of 15 s would have canceled each scan of a highly compressed item, so it gives binary evidence 75 s (`check-client.js`).
- Cost, from one run each on an overloaded machine: with 4 validators at 100 proposals/s, 17.1 instead of 14.0 CPU-ms per decision, and a median of 131 instead of 121 ms.
  An item of 15.5 MB took 7 to 8 s instead of 1.6 s. A gzip file that expands to 100 MB took 37 s, and hedges made five validators scan it.
- The scan also reads Ascii85, and an item in raw DEFLATE (`TestSecretInAscii85IsFound`, `TestSecretInRawDeflateIsFound`).
- Two allowlists had let through what d22e779 refused. A text that lists a key's ID is now searched whole for the secret key, also across a line break (`TestSecretKeyIsFoundAnywhereInATextWithItsID`).
  `password_update` is no date, and a property's name allows only words and numbers (`TestPropertyNameAllowsNoPassword`).
- In a Kubernetes Secret, a first word of under 8 characters hid the rest of the value, as in `admin:PASSWORD` or a password with spaces (`TestPasswordAfterAShortWordInAKubernetesSecretIsFound`).
  A harmless value of the first form is now refused too, except under `image` or `scope`. A password with a dot or slash is still missed there, because references have that form.
- Open: most passwords with spaces (`TestPasswordWithSpacesIsFound`). Their rule applies to a few names only.
  Extending it to every `password` was tried and undone: it refused the note `db-password: "to be replaced"` (`TestNoteOrReferenceInPlaceOfAKubernetesPasswordIsNoFinding`).
  A note or a validation message in any language has the form of a passphrase, and no option overrides a refusal.
  The reported refusal of random base64 did not recur in 1.5 GB of random data.
