# Misread input

## Problem

Several inputs gave a wrong value and no error: a CSV row with a thousands separator, `book_capacity = 100.000`, a TOML
integer of 19 digits, Latin-1 text, `~/keys`, and ids above 2^53 in JSON.

## Decisions

| Input | Options | Choice |
|---|---|---|
| TOML | Jackson's parser lost digits of long integers. | tomlj, in the audit too. Its own binding was not used, because keys may be in any letter case. |
| A float for an integer key | Refuse all, or only the ambiguous form | Only `d.ddd`, read from the source line. Released cluster files may have `5.0` or `1e6`. Keys that are floats keep TOML's meaning, because `0.450` and `1.125` are ordinary there. |
| `~` and `$NAME` in a path | Expand, or refuse | Refuse. A service and an operator read one cluster file as different users, and an existing cluster would silently look for its data elsewhere. |
| Locale | Detect a non-UTF-8 locale, or always set one | The launchers always set `C.UTF-8`. |
| Large integers in JSON | Every id a string, or only values from 2^53 on | Only those, in one serializer. Programs that read small ids keep working, and depth totals and seeds are covered too. |
| A CSV row with an extra empty cell | Allow it for trailing separators, or refuse | Refuse: it cannot be told from `1,500` in the last used cell. |

## What remains

A short row with a thousands separator, whose shifted cell lands in a column that its type ignores, is still read
without an error. The format allows both short rows and any text in unused cells.
