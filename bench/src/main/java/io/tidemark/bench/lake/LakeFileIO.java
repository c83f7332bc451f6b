package io.tidemark.bench.lake;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;

/** Lets Iceberg's library keep a table's metadata in the lake. */
record LakeFileIO(Lake lake) implements FileIO {
    @Override
    public InputFile newInputFile(String uri) {
        return new InMemoryInputFile(uri, lake.store().get(lake.keyOf(uri)));
    }

    @Override
    public OutputFile newOutputFile(String uri) {
        return new Output(this, uri);
    }

    @Override
    public void deleteFile(String uri) {
        lake.delete(List.of(lake.keyOf(uri)));
    }

    @Override
    public Map<String, String> properties() {
        return Map.of();
    }

    private record Output(LakeFileIO io, String location) implements OutputFile {
        @Override
        public PositionOutputStream create() {
            ByteArrayOutputStream buffer = new ByteArrayOutputStream();
            return new PositionOutputStream() {
                private boolean closed;

                @Override
                public long getPos() {
                    return buffer.size();
                }

                @Override
                public void write(int value) {
                    buffer.write(value);
                }

                @Override
                public void write(byte[] bytes, int offset, int length) {
                    buffer.write(bytes, offset, length);
                }

                @Override
                public void close() {
                    if (!closed) {
                        closed = true;
                        io.lake().store().put(io.lake().keyOf(location), buffer.toByteArray());
                    }
                }
            };
        }

        @Override
        public PositionOutputStream createOrOverwrite() {
            return create();
        }

        @Override
        public InputFile toInputFile() {
            return io.newInputFile(location);
        }
    }
}
