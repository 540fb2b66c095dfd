# A row with a thousands separator and an omitted cell was read with shifted values

- **Found by:** a model developer, by reading.
- **Symptom:** `1,limit,1,sell,101,1,500,` sold 1, not 1,500, if no other row was short.
- **Cause:** It has the bytes of a complete row with a number in an unused cell, which the format ignores.
- **Fix:** `replay` cannot know which was meant, so it refuses the file and names both readings. It does so only if a thousands separator explains every unused number but 0:
  a file that fills unused cells anyway is read as before, and so is one with another separator.
- **Cost:** A file is refused whose only unused numbers happen to look like that. Emptying those cells makes it valid.
- **Test:** `OrderFileTest.aThousandsSeparatorInTheOnlyShortRowIsRefused`, which was expected to fail before. `anUnusedNumberIsIgnoredIfEveryRowIsComplete` used the same row, and now has five others.
- **Reproduction:** There was no script.
