package io.tidemark.bench.scenario;

/** The costs of one {@link UpkeepScenario} over those of another, on a smaller table. */
public record Growth(
        Ratios perKey, Ratios standingPerKey, double indexReads, Report small, UpkeepScenario.Figures large) {
    record Ratios(double bytes, double requests, double cpu) {
        static Ratios of(UpkeepScenario.PerKey small, UpkeepScenario.PerKey large) {
            return new Ratios(
                    large.bytes() / small.bytes(),
                    large.requestsPerThousand() / small.requestsPerThousand(),
                    large.coreMicros() / small.coreMicros());
        }
    }

    public static Report between(Report smallReport, Report largeReport) {
        UpkeepScenario.Figures small = (UpkeepScenario.Figures) smallReport.figures();
        UpkeepScenario.Figures large = (UpkeepScenario.Figures) largeReport.figures();
        return new Report(
                largeReport.summary(),
                new Growth(
                        Ratios.of(small.upkeep().perKey(), large.upkeep().perKey()),
                        Ratios.of(
                                small.upkeep().standingPerKey(), large.upkeep().standingPerKey()),
                        large.firstLookups().perLookup().indexReads()
                                / small.firstLookups().perLookup().indexReads(),
                        smallReport,
                        large));
    }
}
