package dev.weft.tests.differential.programs;

import dev.weft.tests.differential.Differs;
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

    public static Object defaultArgument(Run run) throws ClassNotFoundException {
        return show(run, "defaultArgument");
    }

    @Differs({"RefusedError", "only a copy"})
    public static Object partByAFunction(Run run) throws ClassNotFoundException {
        return show(run, "partByAFunction");
    }

    public static Object readByAFunction(Run run) throws ClassNotFoundException {
        return show(run, "readByAFunction");
    }

    public static Object namedDefault(Run run) throws ClassNotFoundException {
        return show(run, "namedDefault");
    }

    @Differs({"only a copy"})
    public static Object defaultThatIsWorkedOut(Run run) throws ClassNotFoundException {
        return show(run, "defaultThatIsWorkedOut");
    }

    public static Object defaultsThatChangeNoPart(Run run) throws ClassNotFoundException {
        return show(run, "defaultsThatChangeNoPart");
    }

    @Differs({"RefusedError", "only a copy"})
    public static Object anothersProperty(Run run) throws ClassNotFoundException {
        return show(run, "anothersProperty");
    }

    public static Object anothersPropertyIsRead(Run run) throws ClassNotFoundException {
        return show(run, "anothersPropertyIsRead");
    }

    public static Object lazyValOfACollectedPart(Run run) throws ClassNotFoundException {
        return show(run, "lazyValOfACollectedPart");
    }

    @Differs({"RefusedError", "only a copy"})
    public static Object changeToALazyVal(Run run) throws ClassNotFoundException {
        return show(run, "changeToALazyVal");
    }

    public static Object defaultBeforeAnEffect(Run run) throws ClassNotFoundException {
        return show(run, "defaultBeforeAnEffect");
    }

    public static Object defaultBeforeAnArgumentsEffect(Run run) throws ClassNotFoundException {
        return show(run, "defaultBeforeAnArgumentsEffect");
    }

    public static Object defaultThatIsANumber(Run run) throws ClassNotFoundException {
        return show(run, "defaultThatIsANumber");
    }

    public static Object lazyValOfAProperty(Run run) throws ClassNotFoundException {
        return show(run, "lazyValOfAProperty");
    }

    @KnownBug(value = "cache-behind-a-property", failsWith = "may not change .*Booking.* only a copy")
    public static Object cachingGetterOfAProperty(Run run) throws ClassNotFoundException {
        return show(run, "cachingGetterOfAProperty");
    }

    @KnownBug(value = "scala-default-is-refused", failsWith = "changed the field scalacallbacks.Booking.bitmap")
    public static Object lazyValOfADefault(Run run) throws ClassNotFoundException {
        return show(run, "lazyValOfADefault");
    }
}
