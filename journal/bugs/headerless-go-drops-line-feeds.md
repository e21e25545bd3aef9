# A GO file without a known header still had values cut short

**Found by** the tester of the fixes to moving in.

**How it showed.** Three values lost their ends under `--no-header`.

**Cause.** The first fix excused too much in an unknown exporter's file.

**Fix.** Only two empty lines at the very end, or a usual end marker such as `**` or `***DONE***`, may follow a value in
place of a reference.

**Tests.** `NorIsOneThatBlankLinesFollow`.

**Cost.** A file with blank lines between its globals must be mended first.
