package io.tidemark.simulation.model;

import java.util.List;

/** A request to commit. Files come after parts. */
public record Write(String requestId, List<Cargo> cargo, boolean upsert) {}
