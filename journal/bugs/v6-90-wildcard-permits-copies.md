# V6-90: a pattern of the disclosure file permitted some copies of sensitive values

Found by a model that [tested the disclosure file](../measurements/checks-of-the-fixes-0.6.md) with OpenTofu, before the release.

| Input, with the file `'*' = '*'` | What the change had | Cause |
|---|---|---|
| A sensitive variable holds a role's ARN, and a policy takes the role's name from it | The whole ARN, in `affects` | The comparison saw the attributes, but not the names that the mapping composes from them |
| A new policy collides with an unchanged one, whose instance key has a copy and 180 further bytes | The copy, in `gaps` | The gap was shortened first, so the key lacked its closing bracket and was not recognized |
| A topic is named by `nonsensitive()` of a module's constant, sensitive output | The value. `plan` also printed it as a missing line | Only the root module's outputs were compared |

## Fix

`checkDisclosure` compares the final text of each item that a line permits, so a new member of a change cannot miss the comparison. A gap is compared before it is shortened, and the constant outputs of all modules count as sensitive values.

The final check skips the attributes that hold names of the schema. Otherwise the password `password` would refuse every database, because `digest` names `new.password`.
The earlier checks stay, because they turn a copy that the plan does not write into a digest. Two of their mutants now remove the final check too, which had caught them.

## Cost

A plan with 2,000 rules and 200 sensitive variables took 5.1, 2.3 and 4.7 s of CPU time without the final check, and 2.1, 3.3 and 5.1 s with it. The runs alternated on a busy machine, and the noise exceeds any difference.

## V6-91: some possible secrets had no warning

The manual promises a warning on a missing line with a remote state's output or a key of a sensitive variable. Only values had it, and not an instance key in the address or in a gap, or the key of a policy's condition.
So `for_each` over the keys of a sensitive map gave no warning. All of these now have one.

## Tests

`composedcopies_test.go`. Four of its tests fail without the fix, and the fifth is the harmless twin.
