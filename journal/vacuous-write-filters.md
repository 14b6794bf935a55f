# Write filters that are true for no reason

## Problem

`delete_by_filter: ["And", []]` deleted every row, and so did `NotIn []`, `Gte null` and `Regex ""`. A program sends these when the list or variable
from which it builds the filter is empty.

## Options

| Option | Assessment |
|---|---|
| Refuse every empty list | Breaks the ordinary `In []` of a sync without changes, and "this repository's files that are not in the list" for an empty repository |
| Refuse a filter that matches all rows | Depends on the data: the deletion of a namespace's only file would fail |
| Fold the bound filter | Binding turns a filter on an attribute without a type into a constant, so a valid `Eq null` would fail until the attribute has a value |
| **Fold the filter as sent, and refuse `true`** | Chosen. One rule for every nesting, which does not depend on rows or types |

For all rows, `["id", "NotEq", null]` already worked for each type of id, in every SDK and on the previous release. A new field would work in none of them.
An independent test then deleted every row with an empty prefix: `Glob "*"`, `Regex "^"` and `Regex "^.*$"`. The first rule had exempted globs and anchors.
Those patterns now fold to `true` too. `NotIn [null]` and `Gt null` stay valid, since they mean `NotEq null`.
Conditions are not checked, since they apply only to the ids of their write.
