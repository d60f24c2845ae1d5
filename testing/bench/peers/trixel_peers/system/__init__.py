"""Trixel itself, on local federations."""
