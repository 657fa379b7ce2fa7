# ME5: a key rotation left a first-start marker

Found by a model that tested the watermarks. Two validators rotated their keys, and were later restored with damaged watermarks. Leftover markers replaced those with height 0, and the log forked.

- **Cause.** `member prepare --lineage` cannot tell a rotation from a joining if the genesis file lacks the name. The node consumed only the markers of `key_file`, so that of `next_key_file` applied once the key was moved.
- **Fix.** Each session deletes the markers of `next_key_file`, without effect, before it signs. The watermark belongs to the validator's name, so a rotation needs none.
- **Test.** `TestMarkerOfARotatedKeyIsNoFirstStart`.
- **Cost.** None.
