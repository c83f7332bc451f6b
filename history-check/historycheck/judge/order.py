"""Real-time order: what had been seen by the time that a call began."""

from bisect import bisect_left
from collections.abc import Iterable
from itertools import accumulate

from ..record import Call


class HighWater:
    """The greatest value among the replies that had arrived by a given time."""

    def __init__(self, sightings: Iterable[tuple[int, Call]]) -> None:
        ordered = sorted(sightings, key=lambda sighting: sighting[1].end)
        self._ends = [call.end for _, call in ordered]
        self._highest = list(accumulate(ordered, _higher))

    def before(self, time: float) -> tuple[int, Call | None]:
        count = bisect_left(self._ends, time)
        return self._highest[count - 1] if count else (0, None)


def _higher(best: tuple[int, Call], other: tuple[int, Call]) -> tuple[int, Call]:
    return other if other[0] > best[0] else best
