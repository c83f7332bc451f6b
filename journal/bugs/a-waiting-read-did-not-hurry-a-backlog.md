# A waiting read did not hurry a backlog

`ProgressTest.afterEveryNodeWasKilledAReadWaitsForTheWorkersAndForAllRoundsOfTheBacklog` found it, when an unrelated change dealt its seed anew. The read got no reply in 20 s.

A read that finds the tail too long asks for settling, whose records then wait for no commit to ride with. But if the background had begun the backlog first, each of its rounds took the turn again at once. The request never got one, and each round spent 1.2 s waiting for commits that did not come. The test had passed only because the request won that race.

A round of the background now hurries while a request waits. The test is unchanged.
