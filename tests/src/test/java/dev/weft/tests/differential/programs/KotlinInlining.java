package dev.weft.tests.differential.programs;

import dev.weft.tests.differential.Differs;
import dev.weft.tests.differential.Run;
import java.util.function.BiFunction;

/** Code of a shared class that Kotlin compiles into its caller, or into a stub for defaults. The classes are in {@code Inlined.kt}. */
public final class KotlinInlining {
    private KotlinInlining() {}

    @SuppressWarnings("unchecked")
    private static Object load(Run run, String way) throws ReflectiveOperationException {
        Object loader = Class.forName("inlined.Loader").getConstructor().newInstance();
        return ((BiFunction<Object, String, ?>) loader).apply(run.fresh(Class.forName("inlined.Tray"), 0), way);
    }

    public static Object defaultThatThrows(Run run) throws ReflectiveOperationException {
        return load(run, "defaultThatThrows");
    }

    public static Object readsAndAssignments(Run run) throws ReflectiveOperationException {
        return load(run, "readsAndAssignments");
    }

    @Differs({"RefusedError", "only a copy"})
    public static Object property(Run run) throws ReflectiveOperationException {
        return load(run, "property");
    }

    @Differs({"RefusedError", "only a copy"})
    public static Object variable(Run run) throws ReflectiveOperationException {
        return load(run, "variable");
    }

    @Differs({"RefusedError", "only a copy"})
    public static Object lambdasArgument(Run run) throws ReflectiveOperationException {
        return load(run, "lambdasArgument");
    }

    @Differs({"RefusedError", "only a copy"})
    public static Object ownArgument(Run run) throws ReflectiveOperationException {
        return load(run, "ownArgument");
    }

    @Differs({"RefusedError", "only a copy"})
    public static Object privateMethod(Run run) throws ReflectiveOperationException {
        return load(run, "privateMethod");
    }

    @Differs({"RefusedError", "only a copy"})
    public static Object inherited(Run run) throws ReflectiveOperationException {
        return load(run, "inherited");
    }

    @Differs({"RefusedError", "only a copy"})
    public static Object setter(Run run) throws ReflectiveOperationException {
        return load(run, "setter");
    }

    @Differs({"RefusedError", "only a copy"})
    public static Object inAnotherObject(Run run) throws ReflectiveOperationException {
        return load(run, "inAnotherObject");
    }

    @Differs({"RefusedError", "only a copy"})
    public static Object statementAroundATry(Run run) throws ReflectiveOperationException {
        return load(run, "statementAroundATry");
    }

    @Differs({"RefusedError", "only a copy"})
    public static Object statementWithAnExtension(Run run) throws ReflectiveOperationException {
        return load(run, "statementWithAnExtension");
    }

    public static Object innerLambda(Run run) throws ReflectiveOperationException {
        return load(run, "innerLambda");
    }

    public static Object innerObject(Run run) throws ReflectiveOperationException {
        return load(run, "innerObject");
    }

    @Differs({"RefusedError", "copy"})
    public static Object reference(Run run) throws ReflectiveOperationException {
        return load(run, "reference");
    }

    @Differs({"RefusedError", "copy"})
    public static Object helper(Run run) throws ReflectiveOperationException {
        return load(run, "helper");
    }

    @Differs({"RefusedError", "copy"})
    public static Object extension(Run run) throws ReflectiveOperationException {
        return load(run, "extension");
    }

    @Differs({"RefusedError", "copy"})
    public static Object scopeFunction(Run run) throws ReflectiveOperationException {
        return load(run, "scopeFunction");
    }

    @Differs({"RefusedError", "copy"})
    public static Object defaultOfAnInlineMethod(Run run) throws ReflectiveOperationException {
        return load(run, "defaultOfAnInlineMethod");
    }

    @Differs({"RefusedError", "copy"})
    public static Object eitherObject(Run run) throws ReflectiveOperationException {
        return load(run, "eitherObject");
    }

    @Differs({"RefusedError", "copy"})
    public static Object field(Run run) throws ReflectiveOperationException {
        return load(run, "field");
    }
}
