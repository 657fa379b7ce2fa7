# V5-111: ordinary files were refused without their cause

Found by a model that tested the manual.

**Symptom.** `sample label` missed the header of a file with tabs, CR line ends, `sep=,` or a title row. A policy named `.textproto` gave "invalid value #". A `credential_process` without an argument kept a validator from starting.

**Cause.** The labels had a second CSV reader, weaker than that of the votes. Only `.txtpb` selected the text format. The S3 library refuses a command of one word.

**Fix.** Both files go through `textfile.OpenTable`. The usual extensions select the text format, in any case, and the error for another file says what it needs. The credentials are read as in [V5-117](README.md).

**Tests.** `TestLabelsFile` and `TestTextFormatIsReadUnderItsUsualExtensions`. **Cost.** None.
