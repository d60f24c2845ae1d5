"""Tools for tests that know the system only by its commands."""
