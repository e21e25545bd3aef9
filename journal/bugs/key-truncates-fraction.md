# In C++, a subscript with a fraction named another node

**Found by** the tester of the native clients.

**How it showed.** `Key::of("LAB", 3260302.0815)` was `^LAB(3260302)`, and `Key::of("DPT", 'B')` was `^DPT(66)`.

**Cause.** Implicit conversion to `int64_t`, which also made a `uint64_t` over 2^63 negative.

**Fix.** Floating point and `char` don't compile, and a large unsigned number keeps its digits.

**Test.** `Key.NoSubscriptTurnsIntoAnother`.

**Cost.** A program that kept whole numbers in a `double` must convert them.
