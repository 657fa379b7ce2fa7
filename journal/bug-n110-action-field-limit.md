# N110: an action of 85 KB was refused

**Found** by a model that stressed the API.

**How it showed.** 1,700 client registrations failed at `submit`, after the operators had signed.

**Cause.** The decoder's limit of 8,192 fields was sized for manifests.

**Fix.** `SubmitAction` allows as many fields as fit in its size limit.

**Test.** `TestActionWithManyFieldsIsDecoded`.

**Cost.** A client with the operator role can make a validator decode 131,072 fields.
