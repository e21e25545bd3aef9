# A load stored the first part of a wrapped value

**Cause.** The parser gave out a node before it knew that the node had ended. `^%GO` wraps at 2,044 characters, a GO value may hold a line feed, and an export by RSM starts with a pair of lines that is valid GO.

**Fix.** A GO value is given out only when a reference, an end marker or the end of the file follows. That is not enough for FileMan data, whose rest may start with a caret and pass for a reference. So under the header of `^%GO`, any GO value of exactly that width is refused.
A ZWR line can be cut where it still parses, as within digits or before `_$C(9)`, so one of either width at which GT.M wraps must be followed by a node.

Joining the lines was rejected: a value that is exactly as long as the width looks the same as one that goes on.

**Tests.** `Parser.NoPartOfAWrappedLineIsGivenOut` and the two after it.
