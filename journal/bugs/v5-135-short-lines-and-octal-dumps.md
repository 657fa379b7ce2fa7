# V5-135: the secret scan missed short lines of base64 and octal dumps

Found by a model that tested the Terraform gate. The ID also covered further instances of that gate's other bugs, which were fixed with those.

**Symptom.** A token entered the log in base64 with lines of 16 symbols, and in the output of `od`.

**Cause.** A run of base64 needed 32 symbols before it was joined with the next line, and no decoder read octal.

**Fix.** The joining of groups from [V5-85](v5-85-listed-encodings-enter-log.md), which also has the cost, and a decoder for `od`, `od -b` and `od -to4`.

**Test.** `TestSecretIsFoundInCommonFormsOfTheListedEncodings`.
