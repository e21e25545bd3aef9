# Telling a header from data

An extract's label is whatever the operator typed, and a GO node is any reference followed by any line. So `^WARD` and a date were stored as a node, with no error.
The loader had also taken any two lines of text for an empty extract, so an error page loaded with exit 0.

| Option | Result |
|---|---|
| Always skip two lines, as `mupip load` does | It silently loses the first nodes of a file with no header, such as `ZWRITE`'s output. |
| Never skip a line that parses as a node | That was the bug. |
| Go by the second line | Chosen. After MUPIP's or `%GO`'s own stamp, the first line is a label. After another kind of date the file is ambiguous, and the load stops and names `--no-header`. |

One case is still silent: a GO file with no header whose first value is itself such a stamp. No exporter writes one, and `mupip load` reads it in the same way.

The character set is the same kind of question. `$C(173)` is one byte in M mode and two in UTF-8 mode, and `ZWRITE` doesn't say which wrote it. Guessing from whether the rest of the line is
valid UTF-8 would be right for most files and silently wrong for the others. So only proof is used: invalid UTF-8, or `$C(255)`, which a UTF-8 process never writes. Otherwise the load asks for `--charset`.

An extract for UTF-8 mode is not byte for byte GT.M's, since that would need ICU's table of printable characters. It writes doubtful bytes with `$ZCH`, and a test takes every byte through GT.M and back.

Of 45 copies of three real extracts, saved as other tools would, 37 loaded alike. The other 8 were refused with their cause: empty, CR alone, a zero byte, or a GO file padded with blanks.
