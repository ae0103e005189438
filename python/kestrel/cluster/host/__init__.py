"""One machine: setting it up, and supervising the servers that its nodes share."""
