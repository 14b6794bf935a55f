# An export widened the permissions of a backup

**Found by** the second independent test of the operator's tools.

**Symptom.** A file of mode 0600 had 0644 after the next export.

**Cause.** The partial file had the default mode.

**Fix.** It gets the mode of the file that it replaces, before any row is written.

**Test.** `export_keeps_the_permissions_of_its_file`.
