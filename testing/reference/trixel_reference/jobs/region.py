"""The box that restricts a job's driving cells."""

from dataclasses import dataclass

from ..errors import require
from ..geometry.sphere import HALF_TURN, POLE, microdegrees
from .fields import mapping, number


@dataclass
class Region:
    south: int = -POLE
    north: int = POLE
    west: int = -HALF_TURN
    east: int = HALF_TURN

    def contains(self, positions):
        latitude, longitude = positions.latitude, positions.longitude
        from_west, before_east = longitude >= self.west, longitude < self.east
        in_longitude = from_west | before_east if self.west > self.east else from_west & before_east
        return in_longitude & (latitude >= self.south) & ((latitude < self.north) | (self.north == POLE))


def parse_region(document):
    mapping(document, "region", optional=("south", "north", "west", "east"))
    region = Region(**{side: int(microdegrees(number(value, side))) for side, value in document.items()})
    require(-POLE <= region.south < region.north <= POLE, "south must be below north, within [-90, 90]")
    require(region.west != region.east, "west and east must differ")
    require(max(abs(region.west), abs(region.east)) <= HALF_TURN, "west and east must be within [-180, 180]")
    return region
