# C++ makes a string of an integer subscript of 19 digits

**Found by** the fixer of [the same bug in Python](long-integers-sort-wrongly.md).

**How it showed.** `Key::of("A", 1800000000000000009)` sorts after `Key::of("A", 1800000000000000010)`, with no error.

**Cause.** A number has at most 18 significant digits. `Key` takes an integer as it would its text, so a longer one is a string, which sorts after all numbers.

**Fix.** None: it is open. Two tests of `Key` assert that such an integer is its text, and must change with a fix.

**Tests.** `Key.AnIntegerOfNineteenDigitsSortsAsANumberOrIsRefused` is an expected failure.
