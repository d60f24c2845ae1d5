# Scanning a run of steps at a time
