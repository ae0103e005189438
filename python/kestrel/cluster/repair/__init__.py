"""What keeps every file on two good disks: health, repair, drain, the scrub and garbage collection."""
