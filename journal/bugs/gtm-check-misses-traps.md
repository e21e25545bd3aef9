# `gtm-check` missed code in some traps

**Found by** the tester of GT.M and OMI. It passed `exception="trollback"` and five other forms.

**Cause.** It looked only at an argument's first token, and knew three traps.

**Fix.** It reads every target of a `SET`, `$ZTIMEOUT`, `EXCEPTION`, and `XECUTE` in parentheses.

The tester of the fixes then found more: `$ZTIM`, a colon in the code of a `$ZTIMEOUT` that is built from parts, `$ZSTEP`, `ZSTEP`, `ZBREAK`, and `XECUTE` of a `$SELECT`. It now reads those, `$ZTEXIT`, and the default of a `$GET`.

**Test.** `GtmCheck.CodeIsFoundInEveryKindOfTrap`.
