package dev.weft.tests.differential.programs;

import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.differential.Differs;
import dev.weft.tests.differential.Run;
import dev.weft.tests.differential.programs.base.Company;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The roundabout ways in which a callback reaches its own object. The last two programs make ordinary calls, which copy. */
public final class OwnCalls {
    private OwnCalls() {}

    static final class Invoice extends Company {
        int lines;
    }

    @Shared
    static class Dock {
        private final List<String> notes = new ArrayList<>();
        private Consumer<List<String>> listener;

        synchronized void with(Consumer<List<String>> action) {
            action.accept(notes);
        }

        synchronized void listen(Consumer<List<String>> action) {
            listener = action;
        }

        synchronized void fire() {
            with(listener);
        }

        synchronized String show() {
            return "dock" + notes;
        }
    }

    @Shared
    @SuppressWarnings({"ClassCanBeStatic", "UnnecessaryMethodReference"}) // these forms are what is tested
    static class Carrier extends Company implements Consumer<List<String>>, Supplier<List<String>> {
        final class Receipt {
            Receipt(List<String> notes) {
                accept(notes);
            }

            Receipt() {
                get().add("paid");
            }
        }

        final class Collector implements Consumer<List<String>> {
            private final List<String> into;

            Collector(List<String> into) {
                this.into = into;
            }

            @Override
            public void accept(List<String> notes) {
                into.add("seen");
            }
        }

        @Override
        public void accept(List<String> notes) {
            stamp(notes);
        }

        @Override
        public List<String> get() {
            return log();
        }

        synchronized void remark(List<String> notes, String... remarks) {
            notes.add("remarks" + remarks.length);
        }

        synchronized String show() {
            return "carrier" + log();
        }

        private Carrier other() {
            return Weft.get(Carrier.class, Weft.keyOf(this) + "x");
        }

        private static void signBy(Carrier carrier, List<String> notes) {
            carrier.accept(notes);
        }

        synchronized void aReferenceWithVarargs(Dock dock) {
            dock.with(this::remark);
        }

        synchronized void anOuterReferenceWithVarargs(Dock dock) {
            new Runnable() {
                @Override
                public void run() {
                    dock.with(Carrier.this::remark);
                }
            }.run();
        }

        synchronized void anothersReferenceWithVarargs(Dock dock) {
            dock.with(other()::remark);
        }

        synchronized void aReferenceToAnInheritedMethod(Dock dock) {
            dock.with(this::stamp);
        }

        synchronized void aReferenceOnSuper(Dock dock) {
            dock.with(super::stamp);
        }

        synchronized void aReferenceThroughACast(Dock dock) {
            dock.with(((Consumer<List<String>>) this)::accept);
        }

        synchronized void anInheritedMethodInAnInnerObject(Dock dock) {
            dock.with(new Consumer<>() {
                @Override
                public void accept(List<String> notes) {
                    stamp(notes);
                }
            });
        }

        synchronized void aCallOnTheOuterSuper(Dock dock) {
            dock.with(new Consumer<>() {
                @Override
                public void accept(List<String> notes) {
                    Carrier.super.stamp(notes);
                }
            });
        }

        synchronized void anInnerConstructor(Dock dock) {
            dock.with(notes -> new Receipt(notes));
        }

        synchronized void aReferenceToAnInnerConstructor(Dock dock) {
            dock.with(Receipt::new);
        }

        synchronized void aCast(Dock dock) {
            dock.with(notes -> ((Consumer<List<String>>) this).accept(notes));
        }

        synchronized void aChoiceOfReceivers(Dock dock) {
            Carrier other = other();
            dock.with(notes -> (notes.isEmpty() ? this : other).accept(notes));
        }

        synchronized void aStaticHelper(Dock dock) {
            dock.with(notes -> signBy(this, notes));
        }

        synchronized void aCallThatTheJdkMakes(Dock dock) {
            dock.with(notes -> List.of(notes).forEach(this));
        }

        synchronized void aSavedReferenceWithVarargs(Dock dock) {
            dock.listen(this::remark);
            dock.fire();
        }

        synchronized void anInnerObjectWithoutItsOuterOne(Dock dock) {
            dock.with(new Collector(log()));
        }

        synchronized void aPlainValueWithTheSameSuperclass(Dock dock) {
            Invoice invoice = new Invoice();
            dock.with(_ -> invoice.lines++);
            log().add("lines" + invoice.lines);
        }

        synchronized void aPartFromAnInheritedMethod(Dock dock) {
            dock.with(new Consumer<>() {
                @Override
                public void accept(List<String> notes) {
                    log().add("paid");
                }
            });
        }

        synchronized void aPartThroughACast(Dock dock) {
            dock.with(_ -> ((Supplier<List<String>>) this).get().add("paid"));
        }

        synchronized void aPartThroughALocal(Dock dock) {
            dock.with(_ -> {
                Carrier self = this;
                self.get().add("paid");
            });
        }

        synchronized void aPartInAnInnerConstructor(Dock dock) {
            dock.with(_ -> new Receipt());
        }

        synchronized void anotherObjectInAVariable(Dock dock) {
            Carrier other = other();
            Consumer<List<String>> action = notes -> other.remark(notes);
            dock.with(action);
        }

        synchronized void aHandleThatTheCallbackHasGivenAway(Dock dock) {
            dock.with(_ -> dock.listen(this));
            dock.fire();
        }
    }

    private static Object show(Run run, BiConsumer<Carrier, Dock> way) {
        way.accept(run.fresh(Carrier.class, 1), run.fresh(Dock.class, 0));
        // What round 0 wrote must outlast the kill and the restart.
        return state(run) + state(new Run(run.program(), 0, run.tags()));
    }

    private static String state(Run run) {
        return run.fresh(Carrier.class, 1).show() + run.fresh(Dock.class, 0).show();
    }

    public static Object aReferenceWithVarargs(Run run) {
        return show(run, Carrier::aReferenceWithVarargs);
    }

    public static Object anOuterReferenceWithVarargs(Run run) {
        return show(run, Carrier::anOuterReferenceWithVarargs);
    }

    public static Object anothersReferenceWithVarargs(Run run) {
        return show(run, Carrier::anothersReferenceWithVarargs);
    }

    public static Object aReferenceToAnInheritedMethod(Run run) {
        return show(run, Carrier::aReferenceToAnInheritedMethod);
    }

    public static Object aReferenceOnSuper(Run run) {
        return show(run, Carrier::aReferenceOnSuper);
    }

    public static Object aReferenceThroughACast(Run run) {
        return show(run, Carrier::aReferenceThroughACast);
    }

    public static Object anInheritedMethodInAnInnerObject(Run run) {
        return show(run, Carrier::anInheritedMethodInAnInnerObject);
    }

    public static Object aCallOnTheOuterSuper(Run run) {
        return show(run, Carrier::aCallOnTheOuterSuper);
    }

    public static Object anInnerConstructor(Run run) {
        return show(run, Carrier::anInnerConstructor);
    }

    public static Object aReferenceToAnInnerConstructor(Run run) {
        return show(run, Carrier::aReferenceToAnInnerConstructor);
    }

    public static Object aCast(Run run) {
        return show(run, Carrier::aCast);
    }

    public static Object aChoiceOfReceivers(Run run) {
        return show(run, Carrier::aChoiceOfReceivers);
    }

    public static Object aStaticHelper(Run run) {
        return show(run, Carrier::aStaticHelper);
    }

    public static Object aCallThatTheJdkMakes(Run run) {
        return show(run, Carrier::aCallThatTheJdkMakes);
    }

    public static Object aSavedReferenceWithVarargs(Run run) {
        return show(run, Carrier::aSavedReferenceWithVarargs);
    }

    public static Object anInnerObjectWithoutItsOuterOne(Run run) {
        return show(run, Carrier::anInnerObjectWithoutItsOuterOne);
    }

    public static Object aPlainValueWithTheSameSuperclass(Run run) {
        return show(run, Carrier::aPlainValueWithTheSameSuperclass);
    }

    public static Object aPartFromAnInheritedMethod(Run run) {
        return show(run, Carrier::aPartFromAnInheritedMethod);
    }

    public static Object aPartThroughACast(Run run) {
        return show(run, Carrier::aPartThroughACast);
    }

    public static Object aPartThroughALocal(Run run) {
        return show(run, Carrier::aPartThroughALocal);
    }

    public static Object aPartInAnInnerConstructor(Run run) {
        return show(run, Carrier::aPartInAnInnerConstructor);
    }

    @Differs("carrier[]dock[]carrier[]dock[]")
    public static Object anotherObjectInAVariable(Run run) {
        return show(run, Carrier::anotherObjectInAVariable);
    }

    @Differs("carrier[]dock[]carrier[]dock[]")
    public static Object aHandleThatTheCallbackHasGivenAway(Run run) {
        return show(run, Carrier::aHandleThatTheCallbackHasGivenAway);
    }
}
