package dev.weft.tests.differential.programs;

import dev.weft.tests.differential.Differs;
import dev.weft.tests.differential.Run;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;

/** Callbacks from Kotlin's own compiler. Their classes are in {@code Callbacks.kt} and {@code Interfaces.kt}, which are compiled as the suite starts. */
public final class KotlinCallbacks {
    private KotlinCallbacks() {}

    private static Object show(Run run, String way) throws ClassNotFoundException {
        return show(run, "callbacks", way);
    }

    /** Has the carrier of that package use a dock in that way, and shows both. */
    @SuppressWarnings("unchecked")
    static Object show(Run run, String inPackage, String way) throws ClassNotFoundException {
        Class<?> carrier = Class.forName(inPackage + ".Carrier");
        Class<?> dock = Class.forName(inPackage + ".Dock");
        var _ = ((BiFunction<Object, String, ?>) run.fresh(carrier, 1)).apply(run.fresh(dock, 0), way);
        StringBuilder shown = new StringBuilder();
        // What round 0 wrote must outlast the kill and the restart.
        for (Run round : new Run[] {run, new Run(run.program(), 0, run.tags())}) {
            shown.append(((Supplier<?>) round.fresh(carrier, 1)).get()).append(' ');
            shown.append(((Supplier<?>) round.fresh(dock, 0)).get()).append(' ');
        }
        return shown;
    }

    public static Object reference(Run run) throws ClassNotFoundException {
        return show(run, "reference");
    }

    public static Object privateReference(Run run) throws ClassNotFoundException {
        return show(run, "privateReference");
    }

    public static Object referenceWithADefault(Run run) throws ClassNotFoundException {
        return show(run, "referenceWithADefault");
    }

    public static Object referenceForJava(Run run) throws ClassNotFoundException {
        return show(run, "referenceForJava");
    }

    public static Object defaultArgument(Run run) throws ClassNotFoundException {
        return show(run, "defaultArgument");
    }

    public static Object inlinedCode(Run run) throws ClassNotFoundException {
        return show(run, "inlinedCode");
    }

    public static Object extension(Run run) throws ClassNotFoundException {
        return show(run, "extension");
    }

    public static Object madeInInlinedCode(Run run) throws ClassNotFoundException {
        return show(run, "madeInInlinedCode");
    }

    public static Object inlinedIntoAnotherLambda(Run run) throws ClassNotFoundException {
        return show(run, "inlinedIntoAnotherLambda");
    }

    public static Object anonymousObject(Run run) throws ClassNotFoundException {
        return show(run, "anonymousObject");
    }

    public static Object partByADefaultArgument(Run run) throws ClassNotFoundException {
        return show(run, "partByADefaultArgument");
    }

    public static Object partByInlinedCode(Run run) throws ClassNotFoundException {
        return show(run, "partByInlinedCode");
    }

    public static Object partMadeInInlinedCode(Run run) throws ClassNotFoundException {
        return show(run, "partMadeInInlinedCode");
    }

    public static Object partBesideAnotherCarrier(Run run) throws ClassNotFoundException {
        return show(run, "partBesideAnotherCarrier");
    }

    public static Object referenceForAFunInterface(Run run) throws ClassNotFoundException {
        return show(run, "referenceForAFunInterface");
    }

    public static Object referenceWithADefaultForAFunInterface(Run run) throws ClassNotFoundException {
        return show(run, "referenceWithADefaultForAFunInterface");
    }

    public static Object referenceToALocalFunction(Run run) throws ClassNotFoundException {
        return show(run, "referenceToALocalFunction");
    }

    public static Object defaultFromAGetter(Run run) throws ClassNotFoundException {
        return show(run, "defaultFromAGetter");
    }

    public static Object defaultFromAField(Run run) throws ClassNotFoundException {
        return show(run, "defaultFromAField");
    }

    public static Object defaultFromAMethod(Run run) throws ClassNotFoundException {
        return show(run, "defaultFromAMethod");
    }

    public static Object defaultInAnInterface(Run run) throws ClassNotFoundException {
        return show(run, "defaultInAnInterface");
    }

    public static Object defaultThatIsALambda(Run run) throws ClassNotFoundException {
        return show(run, "defaultThatIsALambda");
    }

    @SuppressWarnings("unchecked")
    private static Object atADesk(Run run, String way) throws ReflectiveOperationException {
        Object customer = Class.forName("callbacks.Customer").getConstructor().newInstance();
        return ((BiFunction<Object, String, ?>) customer).apply(run.fresh(Class.forName("callbacks.Desk"), 0), way);
    }

    public static Object callersDefault(Run run) throws ReflectiveOperationException {
        return atADesk(run, "callersDefault");
    }

    public static Object defaultsInOrder(Run run) throws ReflectiveOperationException {
        return atADesk(run, "defaultsInOrder");
    }

    @Differs("only a copy")
    public static Object partThatTheCallerChooses(Run run) throws ReflectiveOperationException {
        return atADesk(run, "partThatTheCallerChooses");
    }

    public static Object lambdaInAnInterface(Run run) throws ClassNotFoundException {
        return show(run, "lambdaInAnInterface");
    }

    public static Object lambdaInACoroutine(Run run) throws ClassNotFoundException {
        return show(run, "lambdaInACoroutine");
    }

    public static Object lambdaInAnInnerClass(Run run) throws ClassNotFoundException {
        return show(run, "lambdaInAnInnerClass");
    }

    public static Object referenceWhoseDefaultIsAPart(Run run) throws ClassNotFoundException {
        return show(run, "referenceWhoseDefaultIsAPart");
    }

    public static Object partByAnExtension(Run run) throws ClassNotFoundException {
        return show(run, "partByAnExtension");
    }

    public static Object partOfEitherObject(Run run) throws ClassNotFoundException {
        return show(run, "partOfEitherObject");
    }

    public static Object partByASafeCall(Run run) throws ClassNotFoundException {
        return show(run, "partByASafeCall");
    }

    public static Object oldInheritedMethod(Run run) throws ClassNotFoundException {
        return show(run, "interfaces", "inheritedMethod");
    }

    public static Object oldLambdaInAnInterface(Run run) throws ClassNotFoundException {
        return show(run, "interfaces", "lambdaInAnInterface");
    }

    public static Object oldVariableInAnInterface(Run run) throws ClassNotFoundException {
        return show(run, "interfaces", "variableInAnInterface");
    }

    public static Object oldClassMadeInInlinedCode(Run run) throws ClassNotFoundException {
        return show(run, "interfaces", "classMadeInInlinedCode");
    }

    public static Object lambdaInAnExtension(Run run) throws ClassNotFoundException {
        return show(run, "lambdaInAnExtension");
    }

    public static Object lambdaInAnotherObjectsExtension(Run run) throws ClassNotFoundException {
        return show(run, "lambdaInAnotherObjectsExtension");
    }

    public static Object partByAnInterface(Run run) throws ClassNotFoundException {
        return show(run, "partByAnInterface");
    }

    @Differs({"RefusedError", "has suspended"})
    @SuppressWarnings("unchecked")
    public static Object aSharedFunctionSuspends(Run run) throws ReflectiveOperationException {
        Object caller = Class.forName("callbacks.Caller").getConstructor().newInstance();
        return ((Function<Object, ?>) caller).apply(run.fresh(Class.forName("callbacks.Dock"), 0));
    }

    @Differs({"RefusedError", "only a copy"})
    public static Object partInASequence(Run run) throws ClassNotFoundException {
        return show(run, "partInASequence");
    }

    @Differs({"RefusedError", "only a copy"})
    public static Object partOfAnObjectInASequence(Run run) throws ClassNotFoundException {
        return show(run, "partOfAnObjectInASequence");
    }

    @Differs({"RefusedError", "only a copy"})
    public static Object classInAnExtension(Run run) throws ClassNotFoundException {
        return show(run, "classInAnExtension");
    }

    @Differs({"RefusedError", "only a copy"})
    public static Object anothersProperty(Run run) throws ClassNotFoundException {
        return show(run, "anothersProperty");
    }

    public static Object helperReadsBesideAThread(Run run) throws ClassNotFoundException {
        return show(run, "helperReadsBesideAThread");
    }

    public static Object suspendingFunctionThatReturns(Run run) throws ClassNotFoundException {
        return show(run, "suspendingFunctionThatReturns");
    }

    public static Object lazyValueOfACollectedPart(Run run) throws ClassNotFoundException {
        return show(run, "lazyValueOfACollectedPart");
    }

    public static Object writerInAnExtension(Run run) throws ClassNotFoundException {
        return show(run, "writerInAnExtension");
    }

    @SuppressWarnings("unchecked")
    private static Object omit(Run run, String way) throws ReflectiveOperationException {
        Object caller = Class.forName("callbacks.Defaulter").getConstructor().newInstance();
        return ((BiFunction<Object, String, ?>) caller).apply(run.fresh(Class.forName("callbacks.Dock"), 0), way);
    }

    public static Object defaultFromAThreadLocal(Run run) throws ReflectiveOperationException {
        return omit(run, "threadLocal");
    }

    /** One JVM without the agent has no transactions. */
    @Differs("marked")
    public static Object defaultOfAnAtomicMethod(Run run) throws ReflectiveOperationException {
        return omit(run, "atomic");
    }

    /** The booking is as it was, since the refusal of the result undoes the hold. */
    @Differs("new")
    public static Object defaultBeforeARefusedResult(Run run) throws ReflectiveOperationException {
        return omit(run, "refused");
    }
}
