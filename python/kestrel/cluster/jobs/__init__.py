"""A job's life on a cluster: the clients that submit and follow it, and its coordinator."""
