"""A data or upload store beside the main one."""

import contextlib
import shutil
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from .link import Link, Mode

_TWIN = ".twin"


@dataclass(eq=False)
class FurtherStore:
    """A MinIO behind one link for all nodes, or a folder."""

    option: str
    address: str
    link: Link | None = None
    busy: bool = False

    @contextlib.contextmanager
    def away(self, mode: Mode) -> Iterator[None]:
        self.busy = True
        if self.link:
            self.link.mode = mode
        else:
            Path(self.address).rename(self._unmounted)
        yield
        if self.link:
            self.link.mode = Mode.OPEN
        else:
            # A write that was under way may have made folders there, which a mount would hide.
            shutil.rmtree(self.address, ignore_errors=True)
            self._unmounted.rename(self.address)
        self.busy = False

    def salvage(self, main: Path) -> None:
        """Copies all of an absent folder but its runs, and the vectors and delete logs that have a twin elsewhere."""
        for file in (self._unmounted / "tables").rglob("[!.]*"):
            first = file.with_name(file.name.removesuffix(_TWIN))
            both_here = first.exists() and first.with_name(first.name + _TWIN).exists()
            if file.is_file() and file.suffix != ".run" and (first.suffix not in (".vectors", ".deaths") or both_here):
                copy = main / file.relative_to(self._unmounted)
                copy.parent.mkdir(parents=True, exist_ok=True)
                shutil.copy(file, copy)

    @property
    def _unmounted(self) -> Path:
        return Path(self.address + ".unmounted")
