"""Presents the formats that Java has no library for as named arrays with CF attributes.

The `trixel` command runs this package as a process, and interprets the arrays as it does a NetCDF file's. So readings,
doubts and ingests are the same for every format.
"""
