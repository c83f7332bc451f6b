"""A separate log store loses the newest slot before a follower has read it. For a moment the follower answers without that commit.

The witness stays. --control keeps the log in the main store, which gives `damaged`.
"""

from opskit import CONTROL, attempt, run

TRIES = 10


def case(site):
    logs = site.store if CONTROL else site.folder / "logs"
    options = [] if CONTROL else [f"--log-store={logs}"]
    nodes = [site.node(name, options=options).start() for name in ("first", "second")]
    for number in range(TRIES):
        name = f"t{number}"
        slots = logs / "log" / nodes[0].create(name, id="long")["id"] / "slots"
        nodes[0].write(name, [{"id": 1}])
        sequencer, follower = nodes if nodes[0].get(name)["sequencer"] == nodes[0].url else nodes[::-1]
        part = sequencer.part(name, [{"id": 2}])
        follower.rows(name)
        earlier = set(slots.iterdir())
        sequencer.commit(name, parts=[part])
        for slot in set(slots.iterdir()) - earlier:
            slot.unlink()
        got = attempt(lambda: sorted(row["id"] for row in follower.rows(name)))
        if got != [1, 2] and "damaged" not in got:
            return False, f"Expected the rows [1, 2] or `damaged`; got {got}"
    return True, "Every answer had the commit, or was `damaged`"


run(case)
