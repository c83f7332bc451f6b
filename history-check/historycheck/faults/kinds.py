"""Every kind of fault: whom it hits, and what it does to their process, links, packets and clock."""

from dataclasses import dataclass
from typing import Literal

from .link import Mode


@dataclass(frozen=True)
class Kind:
    victims: Literal["one", "server", "worker", "half", "most servers", "workers", "all"] = "one"
    process: Literal["kill", "terminate", "freeze", "power"] | None = None
    disk: Literal["old", "empty"] | None = None
    store_link: Mode | None = None
    further_store: Mode | None = None
    peer_link: Mode | None = None
    packets: Literal["peers", "one-way", "peers-and-store", "everyone"] | None = None
    moves_clock: bool = False
    stops_clocks: bool = False
    wakes_cut_off: bool = False


KINDS = {
    "kill": Kind(process="kill"),
    "kill-old-disk": Kind(process="kill", disk="old"),
    "kill-empty-disk": Kind(process="kill", disk="empty"),
    "kill-in-flight": Kind(process="kill", store_link=Mode.SILENT),
    "kill-worker": Kind("worker", process="kill"),
    "kill-workers": Kind("workers", process="kill"),
    "kill-all": Kind("all", process="kill"),
    "terminate": Kind(process="terminate"),
    "freeze": Kind(process="freeze"),
    "freeze-worker": Kind("worker", process="freeze"),
    "cut-worker": Kind("worker", peer_link=Mode.SILENT),
    "cut-from-peers": Kind("server", peer_link=Mode.SILENT),
    "cut-from-store": Kind(store_link=Mode.SILENT),
    "cut-off": Kind("server", peer_link=Mode.SILENT, store_link=Mode.SILENT),
    "store-slow": Kind("all", store_link=Mode.SLOW),
    "store-silent": Kind("all", store_link=Mode.SILENT),
    "store-away": Kind("all", store_link=Mode.BROKEN),
    "store-loses-replies": Kind("all", store_link=Mode.LOSSY),
    "one-store-away": Kind("all", further_store=Mode.BROKEN),
    "one-store-silent": Kind("all", further_store=Mode.SILENT),
    "partition-one": Kind(packets="peers"),
    "partition-worker": Kind("worker", packets="peers"),
    "partition-one-way": Kind(packets="one-way"),
    "partition-halves": Kind("half", packets="peers"),
    "partition-from-store": Kind("half", packets="peers-and-store"),
    "partition-from-everyone": Kind(packets="everyone"),
    "clock-jump": Kind(moves_clock=True),
    "suspend": Kind(process="freeze", stops_clocks=True),
    "suspend-without-store": Kind("server", "freeze", store_link=Mode.SILENT, stops_clocks=True, wakes_cut_off=True),
    "suspend-most": Kind("most servers", "freeze", store_link=Mode.SILENT, stops_clocks=True, wakes_cut_off=True),
    "power-cut": Kind(process="power"),
    "power-cut-all": Kind("all", process="power"),
    "lose-node": Kind(process="power", disk="empty"),
}
