package io.tidemark.simulation.world;

import io.tidemark.core.TidemarkException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/** Sends the product's log to the trace. Background loops log what they did not expect, so that fails the run. */
public final class LogCapture implements SLF4JServiceProvider {
    static final ScopedValue<World> WORLD = ScopedValue.newInstance();

    @Override
    public ILoggerFactory getLoggerFactory() {
        return name -> new WorldLogger(name.startsWith("io.tidemark."));
    }

    @Override
    public IMarkerFactory getMarkerFactory() {
        return new BasicMarkerFactory();
    }

    @Override
    public MDCAdapter getMDCAdapter() {
        return new NOPMDCAdapter();
    }

    @Override
    public String getRequestedApiVersion() {
        return "2.0";
    }

    @Override
    public void initialize() {}

    private static final class WorldLogger extends LegacyAbstractLogger {
        private final boolean ours;

        WorldLogger(boolean ours) {
            this.ours = ours;
        }

        @Override
        protected void handleNormalizedLoggingCall(
                Level level, Marker marker, String pattern, Object[] arguments, @Nullable Throwable thrown) {
            World world = WORLD.get();
            Supplier<String> line = () -> level + " " + MessageFormatter.basicArrayFormat(pattern, arguments)
                    + (thrown == null ? "" : ": " + thrown);
            world.note(line);
            world.logged(pattern, arguments);
            world.reachIf(pattern.contains("is set aside"), RarePath.WORKER_SET_ASIDE);
            boolean unexpected = level == Level.ERROR || (thrown != null && !(thrown instanceof TidemarkException));
            if (unexpected && !line.get().contains(Violation.PLANNED)) {
                world.fail(new Violation("A node logged " + line.get(), thrown));
            }
        }

        @Override
        protected String getFullyQualifiedCallerName() {
            return WorldLogger.class.getName();
        }

        @Override
        public boolean isTraceEnabled() {
            return false;
        }

        @Override
        public boolean isDebugEnabled() {
            return ours;
        }

        @Override
        public boolean isInfoEnabled() {
            return ours;
        }

        @Override
        public boolean isWarnEnabled() {
            return ours;
        }

        @Override
        public boolean isErrorEnabled() {
            return ours;
        }
    }
}
