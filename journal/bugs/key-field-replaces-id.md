# A field named `__key` replaced the id of a result

Found by an independent tester (a model), whose part was queries.

**How it showed.** A row of `FT.HYBRID` that a client had stored under a new key came back with the former key as its `__key`.

**Cause.** The projection looked for a hash field first, and fell back on the key.

**Fix.** `__key` is always the key in `RETURN`, `LOAD` and a step, also if the schema has that name, and `LOAD *` omits such a field.

**Cost.** Such a field is read with `HGET`, with a search without `RETURN`, or through another attribute name.

**Test.** `test_return_the_key_although_a_field_has_its_name`.
