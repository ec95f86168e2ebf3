package dev.weft.loop.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.event.Level;
import org.slf4j.helpers.SubstituteLogger;
import org.slf4j.spi.DefaultLoggingEventBuilder;
import org.slf4j.spi.LoggingEventBuilder;

class LoopLogTest {
    @Test
    void nobodyWaitsForAStuckLogAndItsLinesComeInOrder() throws InterruptedException {
        BlockingQueue<String> stream = new SynchronousQueue<>();
        Logger log = new LoopLog(new SubstituteLogger("stuck", null, true) {
            @Override
            public boolean isWarnEnabled() {
                return true;
            }

            @Override
            public LoggingEventBuilder atLevel(Level level) {
                return new DefaultLoggingEventBuilder(this, level) {
                    @Override
                    public void log(String text) {
                        try {
                            stream.put(level + " " + text);
                        } catch (InterruptedException e) {
                            throw new IllegalStateException(e);
                        }
                    }
                };
            }
        });
        StringBuilder state = new StringBuilder("{}");
        log.warn("first {}", state);
        log.warn("second {}", state);
        state.append(" changed");
        assertThat(stream.poll(1, TimeUnit.MINUTES)).isEqualTo("WARN first {}");
        assertThat(stream.poll(1, TimeUnit.MINUTES)).isEqualTo("WARN second {}");
    }
}
