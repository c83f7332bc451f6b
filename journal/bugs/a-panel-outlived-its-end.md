# A panel outlived its end

Outside tests of our own caveats got stale reads in two ways. In both, a new server could reach no old node, and committed.

**The panel was on one machine, which was suspended with its clocks** (`caveats/11`). On waking, its leases seemed fresh. We had demanded two seats so that one clock would run, but not two machines. A panelist now names its machine at the end of its life's name, which older nodes pass on unread. A panel on one machine vouches for no fresh read. It is still seated, since reads of known instants need it in an outage.

So on S3 a cluster on one machine pays two round trips to the store for each fresh read, as in 0.4.0. That includes benchmarks, unless each node gets its own `TIDEMARK_MACHINE`. If all of a panel's machines are suspended at once with both their clocks, a read can still be stale for 1.25 s. Only a request to the store for every read would end that, and we kept the panel.

**The panel's record was lost with its witness** (`caveats/28`). The new server knew of no panel to tell, and the old one read its own record only every 6.4 s. Now each renewal reads it. And for its first 1.5 s, a server tells every other server of its fences, or else waits until that time is over. We first did so for reads too, which then waited for a frozen sequencer. That costs each panelist one more request in 400 ms. A server that has run for longer, and has never seen the lost record, can still commit within the 1.25 s that the leases last.

`PanelTest.aPanelOnOneMachineVouchesForNothing` and `aNewcomerOutwaitsAPanelWhoseRecordIsLostWithItsWitness` show them.
