# An empty value shifted the rows of a table

**How it showed.** In a table of one column, a row with an empty value, which pandas writes as `""`, was dropped. Each later run got the next row's value.

**Found by.** A tester of the clients, by reading.

**Cause.** A row of one empty field was taken for a blank line.

**Fix.** Only a line with nothing but blanks is skipped.

**Cost.** A line of only `""` in a table of several columns is now refused, as any other short row is.

**Test.** `Table.AnEmptyValueInQuotesIsARowAndABlankLineIsNot`.
