"""The values inside a lazy DataArray: a graph of numpy's steps, which the nodes compute as far as they can."""
