"""What a store's write marker shows about the record in it (see ``storage.store``)."""

from enum import Enum, auto


class WriteMarker(Enum):
    INVALID = auto()  # the files are a copy, or the record is not the last one written to them
    EARLIER_BOOT = auto()  # it is the last one, unless an image of the whole disk was restored
    CURRENT_BOOT = auto()  # it is the last one, and the machine has run since it was written
