# V5-127: an output flag overwrote a private key

Found by a model that tested the manual.

**Symptom.** `member prepare --key K --output K` and `governance draft --output K` replaced the key with their JSON and exited with 0. The file even kept its mode.

**Cause.** `durable.WriteFile` replaces whatever is at its path. Only `keygen` compared two of its own arguments, by their spelling.

**Fix.** The check is on the content, in the one function that nearly all outputs pass: `durable.CheckReplaceable` refuses a regular file, also behind a link, whose first 64 KiB have the header of a PEM private key at the start of a line. It also covers UTF-16, which the key reader accepts, and refuses a file that it cannot read, because a rename would replace another user's key.
A search for all writes found three that bypassed that function and take a path from the user: `keygen --tls-certificate`, proposal files and evidence items. They now call the check. The votes file of `judge collect` already needed its own header.

Comparing the output with the command's `--key` was rejected: `governance draft` has no such flag, and the key that is hit may be anyone's.

**Tests.** `TestWriteFileNeverReplacesAPrivateKey`, and `key_outputs.txtar` for the commands.

**Cost.** One read of at most 64 KiB before a file is replaced. A write-only output file is refused.
