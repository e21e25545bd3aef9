# `larch load` dropped a GO file's first node

**Found by** the developers, and shown by the tester of the known bugs.

**How it showed.** With no header and a first value of `07-JAN-2027 10:15 seen`, it loaded the rest and exited 0.

**Cause.** Any line that began with a time in MUPIP's form made the line before it a label.

**Fix.** The whole line must be a time with the name of an exporter or format. Else the file is refused as ambiguous.

**Test.** `Parser.SoDoesATimeInMupipsFormThatNamesNoExporter`. One case of `ALabelThatLooksLikeANodeIsStillALabel` was this very guess, and now names its format.

**Cost.** A GO file whose label is a global's name, above a bare time, needs those two lines removed.
