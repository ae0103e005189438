# Three inputs that no reader can tell from others

Independent checks reported each as a wrong answer. In each, the same input has two meanings, so the manual states which one is assumed.

**A kept `1.10` after a day of `1.1`.** Two CSV files of codes are, byte for byte, two files of amounts. Amounts must be equal, and codes must differ. Within one input the column stays text.
A dataset's first batch has to settle its types, since its stored numbers no longer have their spelling. A later `02134` is refused: it may be the stored 2134, whose zero a spreadsheet took, or another code.
`test_a_code_with_a_zero_in_front_joins_numbers_only_once_they_are_text` follows the remedy that the message names.

**Last rows without any value.** pandas writes a row of missing values as `,`, and a spreadsheet leaves the same line below a table. In neither case is there a point, and at the end of an input no row's number depends on it, so every list is the same.
`test_a_last_row_is_passed_over_only_if_it_has_no_value_at_all` shows the boundary. Likewise, two stray quotes around a row that is also cut short make valid CSV, which is also how an address of two lines is written.

**`score --points` with a mirrored input, for a folder of an earlier release.** On 300 points and on their negatives, `91b70f1` gave the same digest, `cc95f3e7`. Its files had the rows in another order, which the plan decides.
Such a folder has only distances, and is a right result of both inputs. Folders now record a digest of their points.

**A second reader** staged each, and agreed that these three have two meanings, as has an overlapping `--first-id`. But it found [four wrong answers next to them](four-misread-csv-files.md), which the arguments had seemed to cover.
