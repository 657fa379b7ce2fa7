# E2: Kubernetes Secrets and delimited gzip records entered the log

- Found by a model that tested the fixes of the secret scan.
- Symptom: a `SecretList`, a Secret with comments or a host name as its first member, a gzip stream after another and a line feed, and a truncated xz stream after HTTP headers were committed.
- Causes: the rule needed an exact `kind` line and skipped only short base64 members. The search for streams skipped the bytes that a decoder had read ahead. Truncation was checked only at offset 0.
- Fix: the rule skips comments and other members, and a JSON object's `type` also identifies a Secret. The search resumes 16 bytes earlier. Truncated xz is refused at any offset, LZMA and zstd at the start of a line.
- Failed attempt: refusing every unexpected end of input also refused complete xz and zstd streams before a final line break. `hasDroppedOutput` distinguishes them.
- Tests: `TestKubernetesSecretIsFoundAfterCommentsAndOtherMembers`, `TestStreamAfterADelimiterIsScanned`.
- Cost: a zstd stream before a final line break is decoded again.
