# A restore point without its record hid the earlier ones (wrong-38)

**Found by** the independent tests of the life cycle and of the clients.

**Cause.** A crash can leave a periodic point without its record. The listing omitted it, but a time selected it, and got a 410 that `--prefix` skipped.

**Fix.** A time passes over such a point. Any other missing record is an error that names its key, unless a newer head has dropped the point.

**Test.** `time_passes_over_a_periodic_point_without_its_record_and_reports_any_other`.
