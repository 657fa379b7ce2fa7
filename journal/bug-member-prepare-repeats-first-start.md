# `member prepare` marked a first start for a key that had signed

A lead from a model that tested the fix of N3, reproduced in a test. Repeating the command wrote `first-start` again, which makes a validator without a watermark a witness.

**Cause.** The command is offline. It knows that a key has joined only from genesis and the epoch store beside it, and founders pass no genesis.

**Fix, in part.** It writes no marker if `--output` already holds the same proof of the key.

**Open.** On a reinstalled host that has only the key, its inputs equal those of the first run. `TestPrepareOnAReinstalledHostMarksNoFirstStart` is an expected failure.
Only `keygen` knows that a key is new, but it does not know that the key is a validator's, so marking there would change the documented commands. That was not attempted.

**Test.** `cmd/declog/testdata/offline/firststart.txtar`.

**Cost.** Founders that reuse their keys and member files for a new genesis create the marker by hand.
