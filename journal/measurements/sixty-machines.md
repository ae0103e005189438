# The full load on sixty machines

**The question.** Can 60 machines of one core, 4 GiB and 32 GiB of disk run the night of 1.2 billion points, with one lost, and run it again while the first result is kept?
Each then holds 20M points, where one machine of 32 cores can hold about 100M in all. Only there do memory, disk and the borders of full-size regions meet.
