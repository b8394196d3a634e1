# A space in the password file became part of the password

Found by an independent tester (a model), whose part was plain use.

**How it showed.** With a pasted trailing space in `--password-file`, the visible password was denied.

**Cause.** Only the line ending was removed.

**Fix.** A client may also send the secret without the white space and the byte order mark around it. Nodes keep using the whole secret, because a node of 0.4.0 does.

**Cost.** None.

**Test.** `test_accept_the_visible_part_of_a_password_file`.
