"""What every other part needs: options, units, threads and processes. Nothing here reads a point."""
