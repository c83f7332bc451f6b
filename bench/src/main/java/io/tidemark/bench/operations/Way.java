package io.tidemark.bench.operations;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;

/** One of the ways in which users reach a cluster. Reads return how many rows they got. */
interface Way {
    void importFiles(String table, Inputs inputs) throws Exception;

    void write(String table, Inputs inputs) throws Exception;

    void delete(String table, Inputs inputs) throws Exception;

    long lookup(String table, String index, String value) throws Exception;

    long scan(String table) throws Exception;

    boolean verify(String table, String index) throws Exception;

    void compact(String table) throws Exception;

    static long csvRows(InputStream csv) throws IOException {
        try (BufferedReader text = new BufferedReader(new InputStreamReader(csv, StandardCharsets.UTF_8))) {
            return text.lines().count() - 1;
        }
    }
}
