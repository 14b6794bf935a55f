# A lost listing marker hid a live namespace permanently

- **Found by** the independent test of storage and the data lifecycle.
- **Symptom.** After the bucket lost its marker, a namespace took writes and queries, but was never listed again.
- **Cause.** Only a creation stored a marker.
- **Fix.** The sweep reads the marker of each live namespace. If it is absent and a later read of the head shows the same incarnation, the sweep stores it pending, confirms it and logs a warning.
- **Cost.** A second GET for each namespace in each sweep. The name is unlisted until that sweep.
- **Test.** `sweep_restores_the_lost_marker_of_a_live_namespace`.
