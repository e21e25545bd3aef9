# What a move does with a database's definitions

## The problem

A site with a trigger that indexed its patients moved in with no word, and its next patient was missing from the index. With Octo, which makes triggers by itself, a query then counted 6 rows of 7. The manual said that triggers never fire, but a site may not know that it has any.

An extract has only nodes, and `gtm-check` read only routines. The whole kind is whatever lives in a database and is no node:

| Definition | On Larch | So |
|---|---|---|
| Triggers | Never fire | Refused unless named in `--drop-triggers` |
| A global's or a region's collation, or numbers that sort as strings | `$ORDER` changes in silence, if the keys happen to look like ours | Refused unless named in `--except` |
| Empty subscripts | Their nodes are refused, by name | Nothing new |
| Limits of keys and records | Larch has the largest that an engine allows | Nothing is lost |
| Encryption | Such journals are refused | Nothing new |
| Spanning, and one global in two files | Checked at the end already | Nothing new |

## The options

| Where to look | Why not alone |
|---|---|
| In the journals | Most triggers are older than the move. |
| In the files, at the start | A running site's blocks can be stale or torn, and a trigger can come later. |
| In the files, at the end | That is sure, but the site has stopped by then. |
| Ask the engine, with `mupip trigger -select` | It needs the site's environment, and attaches to a database whose last process we are waiting for. |

So `gtm-follow` does the first three, with the reader of blocks that it had. Only at the end is a file that can't be read an error. `gtm-check` reads the same from the files of `$gtmgbldir`.

The operator names triggers, and not their globals, so that one which is added later is refused again. The message has the list to paste.

## What is left

A site that stops, and moves by extract and `load`, is warned only by `gtm-check`, since `load` never sees its files.
