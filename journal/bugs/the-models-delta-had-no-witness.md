# The model's Delta had no witness

**Found by** seed 17894 on ba26d3c2: a build never ended. It is a fault of the simulation, and not of the product.

**What happened.** A source with Delta's manners vacuumed a file of a version that its log still listed, and then lost its last row. A missing file expires its instants only if something shows that its store is there. With no current file, that is the version's commit, which `DeltaHead` names and the model did not.

**Fix.** The model names it too. With only that class replaced, the same seed's build ends.
