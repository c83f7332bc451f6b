# The main store's listings went unprobed

Found by reading. A witness's first listed entry is taken for its highest, and witnesses are in the main store. A starting server probed the order of listings only in the log store. Beside one, a main bucket with unordered listings would have hidden a log that had gone back.

The probe now covers such a main bucket too, for eight more requests at a server's start. The test is `StoreProbeTest.refusesAMainBucketThatListsOutOfOrderBesideTheLogStore`.
