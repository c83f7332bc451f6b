"""Creates an index and drops it at once, again and again, so that a delayed copy of either request lands too late."""

from .operator import Builder
from .session import Session


def flicker(session: Session) -> None:
    builder = Builder(session, "flicker")
    while builder.rest(0.4 / session.run.rate):
        index = builder.create(max_rows_per_second=1)
        builder.call("status", {}, index.note())
        builder.drop(index)
