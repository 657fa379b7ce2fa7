# `member prepare` marked a first start for a key that had signed

A lead from a model that tested the fix of N3, reproduced in a test. Repeating the command on a reinstalled host wrote `first-start` again, which makes a validator without a watermark a witness.

**Cause.** The command is offline, and its inputs equal those of the first run. Only `keygen` knows that a key is new.

**Fix.** `keygen` writes `.FILE.unused` beside the key, and `member prepare` only moves that marker. A validator also accepts it in place, so a genesis without member files starts.
A marker names its public key. It therefore does not apply to a restored key that replaces a generated one, and keys in one directory each have their own.

**Failed.** Comparing the proof in `--output` protected only a host that still had that file.

**Rejected.** A flag in the key file that `member prepare` sets. Keys of earlier releases and earlier backups would lack it, and count as new.

**Tests.** `cmd/declog/testdata/offline/firststart.txtar` and `internal/server/node/firststart_test.go`.

**Cost.** One hidden file beside each generated key. A founder whose key comes from another tool, was copied without that file, or has served another log creates `first-start` by hand; `member prepare` says so.
