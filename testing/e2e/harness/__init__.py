"""Tools for tests that know the system only by its commands."""

import os

# A command that another thread starts shares our open files for a moment. HDF5's lock on one would outlast its closing,
# and the next opening would fail. HDF5 reads this once, as it loads.
os.environ["HDF5_USE_FILE_LOCKING"] = "FALSE"
