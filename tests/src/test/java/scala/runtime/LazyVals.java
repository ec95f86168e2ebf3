package scala.runtime;

/** A stand-in, by name, for what Scala 3 puts in the field of a lazy val. */
public final class LazyVals {
    private LazyVals() {}

    public static final class Evaluating$ {}
}
