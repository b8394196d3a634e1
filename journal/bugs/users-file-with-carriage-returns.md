# A users file whose lines end in a carriage return lost its users

Found by saving sample files in the ways of other systems. The same found nothing in the password file, and no silent change in JSON Lines.

**How it showed.** The node started, and no user could authenticate. A line that restricted `default` had no effect.

**Cause.** Only a line feed ended a line, so the file was one comment, or one user with a long password.

**Fix.** A carriage return ends a line too.

**Cost.** A password cannot contain one.

**Test.** `parse_a_file_with_only_carriage_returns` in `crates/server/src/access/users.rs`.
