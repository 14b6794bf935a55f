# An expired certificate replaced a valid one

- **Found by** the independent test of the operator's procedures.
- **Symptom:** after a renewal with an expired certificate, or one for another host, new connections failed without a warning.
- **Cause:** a reload checked only that the files parse and that the key matches.
- **Fix:** a reload is refused if the certificate fails a check of its validity period or the advertised host that the previous one passes. The issuer is not checked,
  since only the other nodes need to trust it.
- **Cost:** none.
- **Test:** `expired_or_foreign_certificate_does_not_replace_a_valid_one`.
