package dev.weft.tests.differential.programs;

import dev.weft.Shared;
import dev.weft.tests.differential.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Lambdas as Kotlin compiles them: static bodies, which take their object as an argument. */
public final class KotlinLambdas {
    private KotlinLambdas() {}

    @Shared
    static class Carrier {
        void each(Consumer<Integer> to) {
            to.accept(3);
        }

        List<String> collect(Consumer<List<String>> into) {
            List<String> names = new ArrayList<>();
            into.accept(names);
            return names;
        }
    }

    @Shared
    static class Plan {
        private final List<Integer> legs = new ArrayList<>();

        private static void add$lambda$0(long more, Plan this$0, int leg) {
            this$0.legs.add(leg + (int) more);
        }

        private static void name$lambda$1(Plan this$0, List<String> names) {
            names.add("of " + this$0.legs.size() + " legs");
        }

        private static void count$lambda$2(Plan this$0, List<String> names) {
            addSize(this$0.legs, names);
        }

        private static void describe$lambda$3(Plan this$0, List<String> names) {
            describe(this$0.legs, names);
        }

        /** It is static, so that javac's own lambda does not enter the object. */
        private static Consumer<Integer> adder(Plan plan) {
            return leg -> add$lambda$0(10, plan, leg);
        }

        private static Consumer<List<String>> namer(Plan plan) {
            return names -> name$lambda$1(plan, names);
        }

        private static Consumer<List<String>> counter(Plan plan) {
            return names -> count$lambda$2(plan, names);
        }

        private static Consumer<List<String>> describer(Plan plan) {
            return names -> describe$lambda$3(plan, names);
        }

        synchronized List<String> namesByHelper(Carrier carrier) {
            return carrier.collect(describer(this));
        }

        synchronized List<Integer> byHelper(Carrier carrier) {
            carrier.collect(counter(this));
            return legs;
        }

        synchronized List<Integer> byTask() {
            CompletableFuture.completedFuture(2).thenAcceptAsync(adder(this)).join();
            return legs;
        }

        synchronized List<Integer> byCallback(Carrier carrier) {
            carrier.each(adder(this));
            return legs;
        }

        synchronized List<String> names(Carrier carrier) {
            return carrier.collect(namer(this));
        }
    }

    private static void addSize(List<Integer> sizes, List<String> names) {
        sizes.add(names.size());
    }

    private static void describe(List<Integer> sizes, List<String> names) {
        names.add("of " + sizes.size() + " legs");
    }

    public static Object aTaskChangesItsObjectsList(Run run) {
        return run.get(Plan.class).byTask();
    }

    public static Object aCallbackChangesItsObjectsList(Run run) {
        return run.get(Plan.class).byCallback(run.get(Carrier.class));
    }

    public static Object aCallbackThatOnlyReadsItsObjectChangesItsArgument(Run run) {
        return run.get(Plan.class).names(run.get(Carrier.class));
    }

    public static Object soDoesOneThatReadsItByAHelper(Run run) {
        return run.get(Plan.class).namesByHelper(run.get(Carrier.class, 1));
    }

    public static Object oneWithAMutableArgumentChangesItsObjectsListByAHelper(Run run) {
        return run.get(Plan.class).byHelper(run.get(Carrier.class, 1));
    }
}
