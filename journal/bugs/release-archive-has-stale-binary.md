# The release archive had the binary of an earlier commit

- **Found by** a packaging run that built in 9 s.
- **Cause:** `cargo install --git` shared the target directory of ordinary builds, and reported its release artifacts as fresh although the commit differed.
- **Fix:** the script builds in a new directory.
