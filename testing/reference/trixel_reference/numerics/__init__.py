"""Arithmetic whose every bit is specified."""
