"""Reading a result: its neighbour lists and its outliers, in memory or in a folder."""
