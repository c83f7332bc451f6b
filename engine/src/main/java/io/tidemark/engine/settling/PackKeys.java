package io.tidemark.engine.settling;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.Task;
import io.tidemark.format.tail.KeyPack;
import io.tidemark.format.tail.PartKeys;
import java.util.List;

/** Copies key sets into one object, and returns its location. */
public record PackKeys(List<PartKeys> parts, Output output) implements Task<String> {
    @Override
    public String run(NodeContext node) {
        String location = output.names(node, "keys").get();
        KeyPack.write(parts, location, node.store(), node.scheduler());
        return location;
    }

    @Override
    public Class<String> resultType() {
        return String.class;
    }
}
