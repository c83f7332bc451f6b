"""The snapshots of a followed table's source, as its writer recorded them."""

from collections import Counter

from ..record import Call, Row
from .keys import row_matcher


class Source:
    """Each change makes a snapshot current. After a rollback or an expiry, that is one which an earlier change made."""

    def __init__(self, calls: list[Call]) -> None:
        self._changes = [call for call in calls if call.kind == "source"]
        self._turns = {id(change): turn for turn, change in enumerate(self._changes)}
        self.origins = {change.reply["snapshot_id"]: change for change in reversed(self._changes)}

    def visible_to(self, read: Call) -> list[Call]:
        """The changes whose snapshot this read may see."""
        if (asked := snapshot_asked_by(read)) is not None:
            return [self.origins[asked]]
        since = read.start - read.request.get("max_lag_ms", 0) / 1000
        acknowledged = sum(change.end <= since for change in self._changes)
        return [change for change in self._changes[max(0, acknowledged - 1) :] if change.start <= read.end]

    def turns_shown_by(self, read: Call) -> list[int]:
        shown = read.reply.get("snapshot_id")
        return [self._turns[id(change)] for change in self.visible_to(read) if change.reply["snapshot_id"] == shown]

    def has_expired(self, change: Call, by: float) -> bool:
        return any(kept != change.reply["snapshot_id"] for kept in self._left_by("expire", change, by))

    def has_rolled_back(self, change: Call, by: float) -> bool:
        made = self.origins[change.reply["snapshot_id"]].start
        return any(self.origins[target].start < made for target in self._left_by("rollback", change, by))

    def _left_by(self, operation: str, after: Call, by: float) -> list[int]:
        later = (change for change in self._changes if after.start < change.start < by)
        return [change.reply["snapshot_id"] for change in later if change.request["operation"] == operation]


def snapshot_asked_by(read: Call) -> int | None:
    """An instant stands for the snapshot that was shown with it."""
    asked: int | None = read.request.get("snapshot_id", read.request.get("snapshot-id", read.note.get("shown")))
    return asked


def matching_rows(change: Call, read: Call) -> Counter[Row]:
    terms = [] if read.kind == "scan" else [read.note["column"]]
    return Counter(filter(row_matcher(read.request, terms), change.request["rows"]))
