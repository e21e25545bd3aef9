# A drive's bad sector was never mended

With direct I/O, Linux reports a medium error as `ENODATA`. Nine places knew only `EIO`, so the scrub stopped at that
sector, and each read of it ended the leader. The tests' faulty disk gave `EIO`, as we had guessed a drive would.

`File` now turns `ENODATA`, `EILSEQ` and `EREMOTEIO` into `EIO`, in the one place where it raises errors. The faulty disk
gives `ENODATA` to direct reads.
