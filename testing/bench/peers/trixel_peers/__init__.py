"""Times Trixel and its peers on the same data and cores."""
