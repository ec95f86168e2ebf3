package scala.runtime;

import java.util.concurrent.CountDownLatch;

/** Stand-ins, by name, for what Scala 3 puts in the field of a lazy val. */
public final class LazyVals {
    private LazyVals() {}

    public static final class Evaluating$ {}

    public static final class Waiting extends CountDownLatch {
        public Waiting() {
            super(1);
        }
    }

    public static final class NullValue$ {}
}
