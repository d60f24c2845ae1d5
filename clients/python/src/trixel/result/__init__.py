"""Where a result goes as it arrives: into memory, into a file, or chunk by chunk as it is read."""
