# `--instance-credentials` signed with `AWS_ACCESS_KEY_ID`

- **Found by** the review of assumptions about outside services.
- **Symptom.** With that variable set, the node used its key instead of the role.
- **Cause.** `AmazonS3Builder::from_env` reads static keys, and `build` prefers them to every role.
- **Fix.** The builder receives every `AWS_` variable but the key, the secret and the token.
- **Test.** `role_is_used_although_static_keys_are_set`, which inspects the provider and sends no request.
