"""Operators who keep changing a local federation's shape, and record what they send and get."""

from .operators import MODES, RESHAPING_MODES, Operators, cluster_options
from .restorer import Restorer

__all__ = ["MODES", "RESHAPING_MODES", "Operators", "Restorer", "cluster_options"]
