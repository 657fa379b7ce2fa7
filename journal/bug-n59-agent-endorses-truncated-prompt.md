# N59: the example agent endorsed after its model read 4,096 tokens of 117 KB

**Found** by a model that tested the connectors.

**How it showed.** The evidence was 1,800 SHA-256 digests.

**Cause.** The lower bound of the tokens counted a digest, or a sentence in Japanese, as one.

**Fix.** A word counts one token per 8 bytes, without repeated characters. The agent also removes its API key from an error that comes with status 200.

**Test.** `TestTruncationOfLongWordsIsDetected` and `TestErrorResponses`.

**Cost.** None measured. The bound was not compared with real tokenizers.
