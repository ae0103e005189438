# A link in a folder had its files read twice

**How it showed.** With `latest -> day=2`, numbered rows were doubled, and each was its own nearest neighbour. Two links to the parent hung the listing.

**Cause.** Every walk followed links, and none remembered where it had been.

**Fix.** The lister knows files and folders by device and inode, and follows links last, so a file keeps its own name and partition. Where no name has the better claim (two links, hard links, or two arguments that overlap), the input is refused.

**Test.** `test_links_to_what_is_listed_anyway_add_nothing`, `test_one_file_under_two_names_is_refused`.
