"""What users hold: xarray's own classes, with lazy values inside and the spelling of a job beside them."""
