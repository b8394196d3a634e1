# `@field:*` matched every document

Found by an independent check: clients and connectors.

**How it showed.** It matched documents without the field, even for an unknown field. redisvl's `drop_by_filter(Text("x") % "*")` deleted all documents.

**Cause.** The parser read `*` as "all" and dropped the field scope.

**Fix.** It is refused like the other wildcards, and the error names `-ismissing(@field)`.

**Cost.** None.

**Test.** The `@t:*` cases in `crates/protocol/src/query/tests.rs`.
