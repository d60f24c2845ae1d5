"""From files to cells: format readers, CF values and the recognition of geometries."""
