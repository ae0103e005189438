# Inputs that change between two reads

`knn` read a file's vectors during the job, and its keys and kept columns at the end. `ingest` read it up to four times. Where rows are
numbered, only their position ties the reads together. A producer that renamed the same rows over the file, in another order, gave every
card another's score, with no error. `verify` never looked at kept columns, and the promise check sent none.

| Option | Why not, or why |
|---|---|
| Copy the input first, as for a bucket. | Needs the input's size in scratch, and the copy itself can be torn. |
| Hold each file open. | Survives a rename but not a rewrite, and an input may have more files than a process may open. |
| Hash the bytes at each read. | Reads take different columns, so each would have to read the whole file. |
| Compare versions once, at the end. | Misses a link that points elsewhere and back, and reports a torn read as a damaged file. |
| **Pin each file's version, and compare it after every read.** | One `open` and `fstat` for each read. It covers every format, in `crates/tables/src/read/pin.rs`. |

These were weighed, and not timed. A version is the device, inode, size, and the times of modification and of change. The last cannot be set back,
so `cp -p` and `rsync --inplace` are seen; the price is that a `chmod` or a new hard link also fails the command. File times move in ticks, so opening
a file that is younger than a tick waits for that tick to pass. Folders are listed again at the end, to notice new files.

A write through a memory map to a page that is already dirty changes no time, and a check from outside got the wrong cards that way. So an input
with keys or kept columns is fsynced before its rows are read, which makes the next such write fault and be stamped. That waits for the disk if the
file was just written, and was not timed. Other inputs are spared it, as they have no second read to mismatch. On tmpfs it does nothing.

## The check in `verify`

Joining result and input would repeat the code that is being checked. Instead each side sums, for each column, a salted hash of every row's id
and value. Only if two sums differ are the hashes sorted by id, to name a row. The brute force ties ids to vectors, and this ties values to ids.
