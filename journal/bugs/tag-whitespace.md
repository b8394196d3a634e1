# A tag with a tab matched the tag with a space

Found by an independent check: clients and connectors.

**How it showed.** redisvl escapes only spaces. Its filter for `red<TAB>shoes` found, and deleted, the documents tagged `red shoes`.

**Cause.** The parser joined the words of a tag with one space, whatever separated them.

**Fix.** Only a run of spaces counts as one space. Any other whitespace between words stays in the tag.

**Cost.** A query that breaks a line inside one tag no longer matches the tag with a space.

**Test.** The case with a tab in `crates/protocol/src/query/tests.rs`.
