package io.tidemark.engine.follow;

import io.tidemark.format.part.KeysRef;
import io.tidemark.format.schema.Column;
import java.util.List;

/** Some or all keys of a file of equality deletes, in our own store. */
public record StoredKeys(List<Column> columns, KeysRef keys) {}
