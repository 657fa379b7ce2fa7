# CB6: the ARN of a target group was refused as a secret key

Found by a model that tested the connectors. It was a regression from the fix of P11.

**How it showed.** An inventory with an access key's ID and an ARN whose resource has 40 characters was refused.

**Cause.** The scan searches the whole item for the secret key, and allowed only the ARNs of IAM and STS.

**Fix.** The rule allows the resource of any ARN, and a lower-case path.

**Tests.** `TestResourceOfFortyCharactersIsNoSecretKey`.

**Cost.** The scan misses fewer than one further key in a billion.
