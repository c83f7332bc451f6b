"""When the faults come. They follow the wall clock, so the machines agree on them without talking to each other."""

import itertools
import time
from collections.abc import Iterator
from dataclasses import dataclass

# Only the sequencer of a table that is building this index is harmed.
INDEX = "failover"
PERIOD_SECONDS = 20
FAULT_SECONDS = {"kill": 4, "freeze": 8}
NOTICE_SECONDS = 1


@dataclass(frozen=True)
class Turn:
    kind: str
    start: float


def turns() -> Iterator[Turn]:
    """Yields each turn shortly before it starts, so that there is time to ask who the sequencer is."""
    for number in itertools.count(int((time.time() + NOTICE_SECONDS) // PERIOD_SECONDS) + 1):
        turn = Turn(list(FAULT_SECONDS)[number % len(FAULT_SECONDS)], number * PERIOD_SECONDS)
        sleep_until(turn.start - NOTICE_SECONDS)
        yield turn


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))
