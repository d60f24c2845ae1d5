"""The lazy arrays and datasets that users hold. They give names from xarray to the operations of `query`."""
