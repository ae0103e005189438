"""A job's life on a cluster: its record, the clients that submit and follow it, and its coordinator."""
