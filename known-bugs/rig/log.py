"""The names of a table's log."""

import re
import shutil
from pathlib import Path

SLOT = r"/terms/\S*-slot-\d+\."


def slots_of(store: Path, table_id: str) -> dict[int, list[Path]]:
    """By number, the objects of each slot after the first. A slot is lost only with all of them."""
    slots: dict[int, list[Path]] = {}
    for path in (store / "log" / table_id / "terms").rglob("*-slot-*"):
        if found := re.fullmatch(r"\d\d(?:-try\w+)?-slot-(\d+)\.[abc]", path.name):
            slots.setdefault(int(found[1]), []).append(path)
    return dict(sorted(slots.items()))


def lose(store: Path, table_id: str, numbers: list[int]) -> None:
    slots = slots_of(store, table_id)
    assert numbers, "there is no slot to lose"
    for number in numbers:
        for path in slots[number]:
            path.unlink()


def slots_after(store: Path, table_id: str, number: int) -> list[int]:
    return [later for later in slots_of(store, table_id) if later > number]


def last_slot(store: Path, table_id: str) -> int:
    return max(slots_of(store, table_id), default=1)


def give_up_after(store: Path, table_id: str, number: int) -> None:
    """As `tidemark restored --cut-log` does: the later slots go, and the folders that begin after the next."""
    if later := slots_after(store, table_id, number):
        lose(store, table_id, later)
    for folder in list((store / "log" / table_id / "terms").glob("*/*/*/*-*-*")):
        if int(folder.name.rpartition("-")[2]) > number + 1:
            shutil.rmtree(folder)
