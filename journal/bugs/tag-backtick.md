# redisvl's filter for a tag with a backtick was refused

Found by an independent check.

**How it showed.** redisvl escapes all punctuation in a tag but the backtick. Its filter for such a tag got a syntax error.

**Cause.** Redis reads unescaped punctuation in a tag as a space, and so finds another tag. The parser refuses those characters instead, and the backtick was among them.

**Fix.** An unescaped backtick is part of the tag.

**Cost.** None: the query was an error before.

**Test.** The case with backticks in `crates/protocol/src/query/tests.rs`.
