# Bug 77: small broken promises

Found by several independent checks.

**How it showed.** Each item showed once, without a script.

**Cause.** Independent oversights:

| Item | Fix | Test |
|---|---|---|
| The binary called itself 0.1.0 | It is 0.3.0; the changelog calls commit 5ac28ac 0.2.0 | `test_report_the_version_of_the_changelog` |
| A restart during a sync logged "local data is unusable" | It is no longer an error | `test_report_no_damage_after_an_interrupted_sync` |
| A lone primary restarted with `--voters` stayed alone silently | `detail` names the voters that it waits for, or says that the flag is ignored | `test_explain_new_voters_in_the_flags_of_a_lone_primary` |
| An idle node with 1,024 indexes used a core | [Its own entry](77-idle-node-with-many-indexes.md) | |
| `cargo install --git` needs the package's name | The README gives the command | |
| A default `openssl req -x509` certificate gave only `CaUsedAsEndEntity` | The error says what a certificate needs | `test_say_what_a_default_openssl_certificate_lacks` |
| Import hid why it found no primary | It lists each node's error | `test_name_tls_as_the_reason_for_a_failed_connection` |
| Index names that are not UTF-8 shared a metric series | Their bytes are escaped reversibly | `test_give_index_names_that_are_not_utf_8_their_own_series` |
| A `prefix*` pattern passed the limit | The limit is checked first | `limit_the_length_of_a_prefix_pattern` |

The fixes cost nothing.
