# G10: simulated judges missed a hold in UTF-16, and records after the 64th

**Found** by a model that tested the clients and connectors.

**How it showed.** A deletion committed under a legal hold that was saved in UTF-16, and a valid one was refused because its backup was record 71.

**Cause.** The judge searched only UTF-8, and tried 64 records.

**Fix.** It decodes UTF-16 with a byte order mark, and tries as many records as 256 MiB of scanning allow: about 5,000 in a bundle of 50 KB, and still 64 above 4 MiB.

**Test.** `TestJudgeReadsUTF16AndLongArrays`.

**Cost.** None for the reference load.
