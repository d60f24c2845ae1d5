"""HDF4, and the swaths and grids of HDF-EOS."""
