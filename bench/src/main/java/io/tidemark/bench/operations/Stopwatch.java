package io.tidemark.bench.operations;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Collects the times of named steps. */
final class Stopwatch {
    interface Step {
        void run() throws Exception;
    }

    /** In milliseconds. */
    record Times(double median, double least, double most) {}

    private final Map<String, List<Double>> millis = new LinkedHashMap<>();

    void time(String name, Step step) throws Exception {
        long start = System.nanoTime();
        step.run();
        millis.computeIfAbsent(name, key -> new ArrayList<>()).add((System.nanoTime() - start) / 1e6);
    }

    Map<String, Times> times() {
        Map<String, Times> times = new LinkedHashMap<>();
        millis.forEach((name, all) -> {
            List<Double> sorted = all.stream().sorted().toList();
            times.put(name, new Times(sorted.get(sorted.size() / 2), sorted.getFirst(), sorted.getLast()));
        });
        return times;
    }
}
