"""What Trixel's answers must be, computed plainly on one machine. Shares no code with the system."""

from .archive import Archive
from .comparison import Mismatch, compare
from .errors import Refused
from .jobs.result import Result

__all__ = ["Archive", "Mismatch", "Refused", "Result", "compare"]
