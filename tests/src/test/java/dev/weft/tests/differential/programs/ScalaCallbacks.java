package dev.weft.tests.differential.programs;

import dev.weft.tests.differential.Run;
import dev.weft.tests.harness.KnownBug;

/** Callbacks from Scala 2's own compiler. Their classes are in {@code Callbacks.scala}, which is compiled as the suite starts. */
public final class ScalaCallbacks {
    private ScalaCallbacks() {}

    private static Object show(Run run, String way) throws ClassNotFoundException {
        return KotlinCallbacks.show(run, "scalacallbacks", way);
    }

    public static Object list(Run run) throws ClassNotFoundException {
        return show(run, "list");
    }

    public static Object part(Run run) throws ClassNotFoundException {
        return show(run, "part");
    }

    public static Object field(Run run) throws ClassNotFoundException {
        return show(run, "field");
    }

    public static Object lazyVal(Run run) throws ClassNotFoundException {
        return show(run, "lazyVal");
    }

    public static Object byName(Run run) throws ClassNotFoundException {
        return show(run, "byName");
    }

    public static Object bothSides(Run run) throws ClassNotFoundException {
        return show(run, "bothSides");
    }

    public static Object inATrait(Run run) throws ClassNotFoundException {
        return show(run, "inATrait");
    }

    public static Object byAHelper(Run run) throws ClassNotFoundException {
        return show(run, "byAHelper");
    }

    public static Object future(Run run) throws ClassNotFoundException {
        return show(run, "future");
    }

    public static Object uncopyableArgument(Run run) throws ClassNotFoundException {
        return show(run, "uncopyableArgument");
    }

    public static Object cases(Run run) throws ClassNotFoundException {
        return show(run, "cases");
    }

    public static Object anonymousClass(Run run) throws ClassNotFoundException {
        return show(run, "anonymousClass");
    }

    public static Object innerClass(Run run) throws ClassNotFoundException {
        return show(run, "innerClass");
    }

    public static Object lambdaInAnInnerClass(Run run) throws ClassNotFoundException {
        return show(run, "lambdaInAnInnerClass");
    }

    public static Object innerData(Run run) throws ClassNotFoundException {
        return show(run, "innerData");
    }

    @KnownBug(value = "scala-default-is-a-copy", failsWith = "but was: \".* 0 new ")
    public static Object defaultArgument(Run run) throws ClassNotFoundException {
        return show(run, "defaultArgument");
    }

    @KnownBug(value = "part-through-a-function", failsWith = "but was: \"ArrayBuffer\\(\\) ")
    public static Object partByAFunction(Run run) throws ClassNotFoundException {
        return show(run, "partByAFunction");
    }
}
