# An extract that was cut short stored a cut value

**Found by** a tester of the operator's tools.

**How it showed.** A MUPIP extract was cut inside its last value. The dose `1250` loaded as `125`, with exit 0.

**Cause.** A last line with no line feed was refused only under Larch's own header, and a GO value's line was never asked.

**Fix.** Every exporter ends its lines. Under any header with a date, a node's last line must have an end.

**Tests.** `Parser.AnExportersLastLineMustHaveAnEnd`.

**Cost.** Such a file whose last line feed an editor has dropped is refused, with the advice to add it.

**What is left.** Only Larch's extracts count their nodes, so in others a cut at a line's end leaves no sign. No value is then wrong, unless it is a GO value of several lines.
