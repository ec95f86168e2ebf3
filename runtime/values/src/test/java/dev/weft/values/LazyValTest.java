package dev.weft.values;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import scala.runtime.LazyVals;

class LazyValTest {
    private final Codecs codecs = new Codecs();

    static final class Lane {
        volatile Object rate$lzy1;
    }

    private Object reloaded(Object value) {
        Lane lane = new Lane();
        lane.rate$lzy1 = value;
        Object copy = ((Lane) codecs.load(Codecs.Holder.class, codecs.saveHolding(lane)).held).rate$lzy1;
        assertThat(lane.rate$lzy1).isSameAs(value);
        return copy;
    }

    @Test
    void oneThatIsBeingWorkedOutIsSavedAsNotBegun() {
        assertThat(reloaded(new LazyVals.Evaluating$())).isNull();
        assertThat(reloaded(new LazyVals.Waiting())).isNull();
    }

    @Test
    void oneThatHasItsValueKeepsIt() {
        assertThat(reloaded(42)).isEqualTo(42);
        assertThat(reloaded(new LazyVals.NullValue$())).isInstanceOf(LazyVals.NullValue$.class);
    }
}
