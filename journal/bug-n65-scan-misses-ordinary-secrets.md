# The scan misses Kubernetes Secrets, ordinary passwords, dumps and undecodable streams

- Found by a model that tested the connectors: each of these was committed, and `declog evidence` returned it.
- Causes: a Secret's `data` was sought only 320 bytes before `kind`; the password rules knew too few spellings; dumps were read only big-endian and after one leading field; decoder errors were dropped, and LZMA had one dictionary size.
- Fix: `findDataMembers` follows the structure of the object. Dumps are read in both byte orders, with any group size and line prefix. A zip without its directory is read from its local headers.
  A stream with an unsupported filter or format (LZ4, 7z, RAR, encrypted zip), or a dictionary over 64 MiB, is refused as unscannable.
- Rejected: a wider window around `kind: Secret`, which refuses a ConfigMap that only refers to a Secret; refusing on every decoder error, because magic numbers occur in random data.
- Tests: `TestKubernetesSecretIsFoundAtAnyDistanceFromItsKind`, `TestOrdinarySpellingsOfACredentialAreFound`, `TestCredentialIsFoundInEachDumpFormat`, `TestCompressedStreamIsScannedOrRefused`.
- Cost: evidence in an unsupported format must be compressed again. So must an archive that holds an archive of 16 MiB or more, other than tar.
