# V5-73: The example issuer refused Kubernetes service accounts

**Found by** a model that compared the connectors with public failure reports. The other two parts of this bug were fixed [with V5-67](v5-67-withdrawn-oidc-key-stays-valid.md).

**Symptom.** Under `production.toml`, every service account got `unavailable`.

**Cause.** By default an API server gives its discovery document and keys only to service accounts, and the gateway had no credential for an issuer.

**Fix.** An issuer has a `token_file`, which the example sets. The token goes to the issuer's own origin, and to another HTTPS origin only under `ca_file`, because `jwks_uri` can name a public store.

**Test.** `TestIssuerTokenReachesOnlyTheIssuer`.

**Cost.** One more file to deploy.
