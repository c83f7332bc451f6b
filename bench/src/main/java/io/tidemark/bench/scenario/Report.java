package io.tidemark.bench.scenario;

import com.fasterxml.jackson.annotation.JsonUnwrapped;

/** One experiment's figures, with the verdict on its answers. */
public record Report(
        @JsonUnwrapped Trial.Summary summary, @JsonUnwrapped Object figures) {}
