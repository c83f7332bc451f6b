package io.tidemark.engine.task;

import io.tidemark.store.Slice;
import java.util.stream.Stream;

/** A task whose result names objects that it has written. The server looks for them before it takes the result. */
public interface WritingTask<R> extends Task<R> {
    Stream<Slice> outputsIn(R result);
}
