# A default read rests on no clock

[Three wrong answers](../bugs/reads-that-no-clock-can-guard.md) of 0.5.0 came from two promises: that a cached fresh lookup on S3 makes no request, and that a read of a known instant goes on while the store is away.
A node that was suspended with its clocks, or cut off, has the same inputs as one that was not. So it can only ask. We gave up both promises.

| Option | Stale reads in `caveats/71` | A cached lookup on S3 | Verdict |
| --- | --- | --- | --- |
| The panel, as in 0.5.0 | Up to 1.25 s of them | No request | Kept under `--trust-clocks` |
| A panel with no leases, whose newcomers wait until a seat answers | None | No request | A takeover never ends once the seats are dead. |
| **Ask the store** | None in 50 | Four requests in two turns, shared | The default |
| Ask the store, and confirm a known instant only when the store answers | None | The same | It leaves `caveats/70`. |

## What it costs

A confirmation reads the next slot beside its copy, and then the boundary beside the slot's witness. The order is needed: a trim that falls between an early look at the boundary and a late one at the slot would hide a commit.
So the budget of a cached fresh lookup rises from no round trip to two, where the aim is one. That takes another layout of the log. A hundred lookups that begin together read the slot at most eight times, as `DefaultReadsTest` counts.
We did not time it. The earlier trial on S3's delay gave about 100 ms for 2.

`max_lag_ms` is the way back to no request, on any table. A server remembers when its last confirmation began, and renews it in the background after half the lag. Three things needed care:

- On a followed table the lag behind the source and that behind the log would add up. So the state must have reached the instant of the last catching up.
- An index or a column may be newer than the state. A read that such a state refuses is tried on a fresh one.
- Finding a resting table by name looked at its log first. A read does without that, since it confirms the log itself.

## Mixed clusters

The option is a node's own, and 0.5.0 has no such option, so a default server cannot know that nobody trusts a panel. It asks the store: two `stat`s beside the boundary's check for each new slot that it finds there, and after each fence. If there is a panel, it tells that as before.

| Option | Why not |
| --- | --- |
| Record the mode in the cluster's layout | It needs a stop of all nodes to change, and 0.5.0 would ignore it. |
| Let default nodes take seats for others | Their clocks would be trusted after all, and they would renew leases. They refuse roll calls, so nobody seats them, and readers of their tables ask the store. |
| Keep the wait for a panel whose record is lost | It costs a new process up to 1.5 s at a takeover, for a store that loses both records of one thing. Only nodes with the option still wait. |

We nearly missed one thing. A dissolved panel names its old seats until a later record replaces it, and only the seating wrote those. After an upgrade every new process would have waited 1.5 s at its first takeover, for ever. Now whoever has outwaited the leases records an empty panel.

## Other clocks

We read the rest of the read path for leases. A fresh read of a followed table shares only a look at the catalog that begins after it, and clocks there only pace the looks and end waits. `LossCheck` goes by time in how often it lists the witness, which matters only if the store loses objects.

The simulation runs two fifths of its seeds with no node under the option, two fifths with all, and the rest mixed, with a new choice at each restart.
