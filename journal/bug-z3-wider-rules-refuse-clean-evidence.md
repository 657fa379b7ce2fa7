# Z3: wider rules refused evidence without a credential

- Found by a model that tested the fixes of the secret scan. A regression of the fixes of E1 and E2.
- Symptom: a CDK logical ID, an IAM user's ARN, a Kubernetes Secret with only placeholders and names, and a Secret's name in a YAML flow mapping were refused.
- Cause: the allowlists knew no digits inside an identifier, and any value of 8 characters in a Secret counted as a credential.
- Fix: narrow allowlists for these forms. In `stringData`, lower-case words are allowed under keys such as `username`, `name` and `host`. The scan continues after an allowed value, because an allowlist alone would hide the password that follows it.
- Tests: `TestNamesAndLogicalIDsAreNoFinding`, `TestAllowedValueHidesNoSecret`.
- Cost: a Secret whose password the rules miss is no longer refused merely for its user name.
- Common settings, such as `environment` and `DB_USER`, are allowed too (`TestKubernetesTemplateWithACommonSettingIsNoFinding`).
- Open: a word under any other key is still refused, because it has the form of a weak password (`TestKubernetesTemplateWithAnotherSettingIsNoFinding`).
