# loss-6: a condition beside a filter operation was ignored

- **Found by** the independent review of suspected losses.
- **Symptom.** `delete_by_filter` with a `delete_condition` deleted rows that failed the condition.
- **Cause.** As in turbopuffer, conditions apply only to operations by id. Nothing checked that the write had one.
- **Fix.** `check_condition_targets` refuses a condition without ids beside a filter operation of its kind. It also refuses a condition of the wrong kind, such as
  `upsert_condition` with only `patch_rows`. An empty batch with its own condition stays valid.
- **Cost.** Such writes now get a 400, also with `deletes: []`, which some serializers always send.
- **Test.** `a_condition_for_another_operation_is_refused`.
