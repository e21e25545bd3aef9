# A torn line of M could kill a whole global

`larch changes --as-m` wrote many lines at once, so a signal could leave part of one in a full pipe. GT.M reads and runs a last line that has no newline,
and the start of `kill ^PAT(7)` is `kill ^PAT`. Each write is now of whole lines, and at most `PIPE_BUF` bytes, which a pipe takes whole or not at all.
A longer line can still be torn, but only well past its global's name.
