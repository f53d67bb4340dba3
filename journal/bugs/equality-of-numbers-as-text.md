# `status=404` did not match `404.0`

**Found by** a model testing the content of logs, with a JSON export whose whole numbers have a decimal point.

**Cause.** `=` and `!=` compared bytes, while `<` and `>` compared numbers.

**Fix.** They compare two whole numbers by value, exactly. Comparing all numbers would make the versions 1.1 and 1.10 equal, and the codes
007 and 7, so fractions and leading zeros stay text.

**Cost.** A field that differs from a whole-number operand is parsed as a number. Not measured.

**Test.** `ProjectionTest.equalityComparesWholeNumbersByValueAndOtherTextExactly`.
