# A damaged file passed for one of a later format

**Found by** the store's own test of scribbled files, on a rare draw.

**How it showed.** A file was refused as having format 9, and left in place. It should have been set aside as damaged, so that repair replaces it. No wrong bytes were read.

**Cause.** No checksum covers the number of the format. A file that did not parse, and had another number, was taken to be from a later release. Two damaged bytes are enough for that. The test of later formats made its file by changing two bytes, so the two tests contradicted each other from the start.

**Fix.** A later format must name itself twice: by its number, and by a key `kestrel.format.N` in the footer. Anything else that does not parse is damage. Files of format 1 are unchanged, and `91b70f1` refuses such a later file too.

**What did not work.** We considered a later format to be one that lacks a key of format 1. Damage to a key's name does that too, only less often.

**Test.** `damage_that_also_changes_the_formats_number_is_no_later_format` changes the number, and each other byte in turn. The test that found it is unchanged. `a_later_format_is_refused_by_name_and_left_alone` now writes that key, and asserts what it did.

**Cost.** Whoever makes a format 2 must write the key. The constant's comment says so.
