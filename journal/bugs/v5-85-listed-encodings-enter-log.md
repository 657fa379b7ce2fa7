# V5-85: the secret scan missed credentials in encodings that it claimed to read

Found by a model that tested the Terraform gate.

**Symptom.** A token entered the log from an HTTP trace with two zip files, from two concatenated `.tar.gz` files, from Ascii85 with line breaks, base64 folded with spaces, hex with colons, zlib with a small window, gzip in `\x` escapes, the output of `grep --color`, and from six levels of base64.

**Cause.** The scan took "not recognized" for "clean". It returned after one archive, joined only lines of 32 symbols or more, knew 4 of the 32 headers of zlib, unescaped only ASCII, and accepted whatever it reached at its depth limit.

**Fix.**

- The bytes before, between and after an archive's members are scanned for streams. An encrypted zip is refused anywhere, if its header is plausible.
- Groups of one width are joined across white space and punctuation, for each block code, and decoded at every alignment (`groups.go`).
- All headers of zlib and all control sequences of terminals are read, and so are escapes of bytes outside ASCII.
- Text at a sixth level of encoding is refused. Escapes no longer count as a level: only the work limit bounds them. Refusing each backslash at the fifth level would have refused harmless JSON.

**What was tried.** A review proposed to delete all bytes outside an alphabet, and to decode the whole rest. That reads irregular separators too, but needs 31 passes over each text, recurses into its own output, and holds two more copies of an item. Programs that wrap data use one width, and somebody who wants to hide a secret can encrypt it, so the fix covers the regular layouts.
The first version joined any neighbors. It decoded each digest in JSON with the next member's name, took the letters of English prose for hex, and found "passwords" in fragments of base64 that it had joined with a log's timestamp. Existing tests caught all three.

A second tester found two regressions and two gaps, all fixed since. JSON with 1,440 values of 3 was refused as nested: the joined digits `33` are hex for `3`, so the text decoded to itself. The depth limit now ignores text with fewer than 8 distinct bytes. A zip of 500 tiny files exceeded the work limit, because the scan between members opened each local header again. And neither octal escapes of ASCII nor bytes as `\u00XX` were read.

**Tests.** `missedencodings_test.go`, with 300 seeded compositions of codecs, widths and separators, each with a harmless twin. Each of its tests fails without the fix.

**Cost.** On a shared machine, in one run each, a typical proposal's scan took 1.7 ms instead of 0.56 ms, at the client and at its validator. Of 20,458 source and documentation files of Go, Debian and npm, 144 were refused before. The fix removed one, and added three: two hold zstd in escapes, and one is a table that gzip had compressed 28-fold, which now exceeds the work limit.

**Three remainders.** Gzip as unescaped Latin-1 in JSON (found by a third tester), data that was wrapped twice at different widths, and short lines that each have a prefix were still missed.
A line with a character of Latin-1 and the escape of a control character is now read as bytes. Consecutive lines that end in symbols after prefixes of one length are joined, whatever their widths (`columns.go`).
The eight new forms in the test fail without that. Of 16,283 files, the same 117 are refused before and after, and the scan took 43.5 s instead of 42.1 s.

The work limit is now 512 times an item's size, which admits the gzipped table again. A factor of 1,024 was tried first, and admitted a text of nothing but keywords that `TestWorkIsLinearInTheSizeOfAnItem` requires to be refused. The costliest item takes twice as long as before.

**What a fourth tester found in that fix.** Data with further fields after it, as in a container's JSON log, was still missed. And a list of independent values in hex was joined into a password, or into 200 headers of gzip.
A column can now be anywhere in its lines. After other text, its lines must have one width, and short ones must be at least three (`TestListOfIndependentValuesIsNoWrappedData`).
The corpus has no new refusal, and took 43 s instead of 32 s with the scan of before these remainders (one run on a shared machine).
