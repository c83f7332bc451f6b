"""A private network with a namespace for each node. It needs root, and nothing in it can reach the outside."""

import contextlib
import os
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator

CLIENTS, STORE = "10.99.0.1", "10.99.0.2"
_INSIDE = "CHECK_HISTORY_UNSHARED"
_NOBODY = "02:00:00:00:00:00"


def unshare() -> None:
    """Runs this program again in namespaces of its own, so that its links and mounts end with it."""
    if _INSIDE not in os.environ:
        command = ["unshare", "--net", "--mount", sys.executable, "-m", "historycheck", *sys.argv[1:]]
        os.execvpe(command[0], command, os.environ | {_INSIDE: "1"})


class Network:
    """A host's namespace is named by its address. The clients and the store are on the bridge itself."""

    def __init__(self) -> None:
        assert _INSIDE in os.environ
        self._plugged: set[str] = set()
        self._dropped: Counter[tuple[str, str]] = Counter()
        os.makedirs("/run/netns", exist_ok=True)
        _run("mount -t tmpfs hosts /run/netns", "ip link set lo up")
        _run("ip link add bridge0 address 02:00:00:00:00:01 type bridge", "ip link set bridge0 up")
        _run(*(f"ip address add {address}/24 dev bridge0" for address in (CLIENTS, STORE)))

    def add_host(self) -> str:
        host = f"10.99.0.{10 + len(self._plugged)}"
        self.plug(host)
        return host

    def plug(self, host: str) -> None:
        """The host comes up with no memory of its old connections."""
        hardware = f"02:00:00:00:01:{int(host.split('.')[-1]):02x}"
        _run(f"ip netns add {host}", f"ip link add v{host} type veth peer name eth0 address {hardware} netns {host}")
        _run(f"ip link set v{host} master bridge0 up", f"ip -n {host} address add {host}/24 dev eth0")
        _run(f"ip -n {host} link set eth0 up", f"ip -n {host} link set lo up")
        self._plugged.add(host)
        for sender, receiver in +self._dropped:
            if sender == host:
                self._apply(sender, receiver)

    def unplug(self, host: str) -> None:
        """Its peers hear nothing, not even that its connections have closed."""
        self._plugged.remove(host)
        _run(f"ip link delete v{host}", f"ip netns delete {host}")

    @contextlib.contextmanager
    def dropping(self, routes: list[tuple[str, str]]) -> Iterator[None]:
        """Loses the packets of each (sender, receiver) in silence, by sending them to hardware that nobody has."""
        for route in routes:
            self._dropped[route] += 1
            self._apply(*route)
        yield
        for route in routes:
            self._dropped[route] -= 1
            self._apply(*route)

    def _apply(self, sender: str, receiver: str) -> None:
        if sender in self._plugged:
            _run(f"ip -n {sender} neighbour replace {receiver} dev eth0 lladdr {_NOBODY}")
            if not self._dropped[sender, receiver]:
                _run(f"ip -n {sender} neighbour delete {receiver} dev eth0")


def _run(*commands: str) -> None:
    for command in commands:
        subprocess.run(command.split(), check=True)
