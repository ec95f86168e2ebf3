package dev.weft.sim;

import dev.weft.loop.log.LoopLog;
import dev.weft.sim.world.Timeline;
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

/** Puts the product's log lines into the trace, when one seed runs alone with one. Otherwise drops them. */
public final class TraceLogging implements SLF4JServiceProvider {
    private static volatile @Nullable Timeline target;

    static void sendTo(@Nullable Timeline timeline) {
        target = timeline;
    }

    @Override
    public ILoggerFactory getLoggerFactory() {
        return _ -> new TraceLogger();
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

    private static final class TraceLogger extends LegacyAbstractLogger implements LoopLog.NeverWaits {
        private static final long serialVersionUID = 1;

        @Override
        public boolean isTraceEnabled() {
            return target != null;
        }

        @Override
        public boolean isDebugEnabled() {
            return isTraceEnabled();
        }

        @Override
        public boolean isInfoEnabled() {
            return isTraceEnabled();
        }

        @Override
        public boolean isWarnEnabled() {
            return isTraceEnabled();
        }

        @Override
        public boolean isErrorEnabled() {
            return isTraceEnabled();
        }

        @Override
        protected @Nullable String getFullyQualifiedCallerName() {
            return null;
        }

        @Override
        protected void handleNormalizedLoggingCall(
                Level level, Marker marker, String pattern, Object[] arguments, @Nullable Throwable thrown) {
            Timeline timeline = target;
            if (timeline != null) {
                timeline.trace(() -> level + " " + MessageFormatter.basicArrayFormat(pattern, arguments)
                        + (thrown == null ? "" : " " + thrown));
            }
        }
    }
}
