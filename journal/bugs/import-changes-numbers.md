# An import changed numbers in lists, and large whole floats

Found by independent testers (models), whose parts were the operator's tools and assumptions about other software.

**How it showed.** 1234567.875 in a list became 1234567.9, and the key 2^60 became 1152921504606847000.

**Cause.** A list had lost the width of its elements, so any number that fits 32 bits was printed as such. Rust prints the fewest digits that identify a float, and pads them with zeros.

**Fix.** A list keeps its width, or its JSON text. A whole number is printed with all its digits.

**Cost.** A copy of the text of each JSON list of floats.

**Test.** `test_convert_every_kind_of_value`.
