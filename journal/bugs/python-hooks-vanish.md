# Python's hooks vanished with `sys.modules`

**Found by** the tester of the fixes to the tools. The fix for [a second interpreter](python-second-interpreter.md) brought it.

**How it showed.** After `mock.patch.dict(sys.modules)` around the first import, an increment by a fraction applied and then raised `AttributeError`.

**Cause.** I assumed that the package's import was for good, and `PyImport_AddModule` makes an empty module for a name that is absent.

**Fix.** A module that is absent is imported again.

**Test.** `test_fractions_work_after_the_package_has_left_sys_modules`.

**Cost.** None.
