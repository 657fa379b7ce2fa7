# E1: an AWS key pair entered the log

- Found by a model that tested the fixes of the secret scan.
- Symptom: `{AccessKeyId: ID, SecretAccessKey: KEY}` was committed. The release refused it, because of the key ID.
- Cause: the fix of N92 allowed the key ID and relied on rules for the secret key. Those accepted only white space, a quotation mark or a comma after it.
- Fix: `aws-secret-key` accepts any delimiter, and is also tried around the secret key's own names and `AWS::IAM::AccessKey`. The rules for tokens and API keys had the same gap, and accept closing brackets, tags, backticks and bars.
- Test: `TestSecretKeyIsFoundBetweenAnyDelimiters`.
- Cost: none measured. A secret key without any name, more than about 400 bytes from an allowed key ID, is not found.
