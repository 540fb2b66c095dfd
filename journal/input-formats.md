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
| A short row with shifted cells | Refuse all short rows; refuse every value in an unused cell; or refuse only the two together | Only together, anywhere in one file. Each alone is documented input. A check of the short row alone fails, because `1,500` can give it the full cell count. |
| `post_only` or `keep_quantity` on a type that lacks it | Apply it, or refuse | Refuse, as `order` and the sequencer do. Unknown text there is refused only if the row can trade. |

## What remains

A row that both omits a cell and has a thousands separator, in a file with no other short row, is a valid complete row with a
value in an unused cell. The format says that such a value is ignored.
