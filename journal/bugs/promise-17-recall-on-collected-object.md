# `_debug/recall` failed on a collected object

Found by the independent test of the data lifecycle. A purge during the request caused a 500.

**Cause.** This route and `explain_query` did not reload the head after a 404, as queries do.

**Fix.** Both run through `run_on_current_head`, which starts again on a newer head. Other requests pay nothing.

**Tests.** `recall_measurement_restarts_after_a_collected_segment` and `explained_query_restarts_after_a_collected_segment`.
