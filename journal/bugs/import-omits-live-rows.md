# `import` omitted a live circuit, and a router's rows

**Found.** A model that tested [the fixes for edited exports](edited-exports-are-misread.md) listed both as leads. 0.4.0 read these files correctly.

| Symptom and cause | Fix |
| --- | --- |
| A circuit ID such as `#A17`, or a ticket in an ignored first column, made its row a comment. | Undone, since nothing tells it from a disabled row. The row is kept, with a warning. |
| Two routers with identical rows counted once if one was absent from the first and last polls. | Most polls can be repeats only if a pair's rows return to an earlier time, as concatenated exports do. |

Two routers whose identical rows follow each other as whole blocks can equal two overlapping exports byte for byte.
Such a file [is now refused](ambiguous-traffic-files.md).

**Test.** `test_commented_rows_are_no_links` and `test_only_overlapping_exports_count_once`.
