package dev.weft.tests;

import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The ways in which one object's method can come to call another's. Plain instances show what shared ones must do. */
class Indirections {
    private Indirections() {}

    interface Echoing {
        String echo(String text);

        default String byDefault(Echoing far, String text) {
            return "default " + far.echo(text) + far.twice(text);
        }

        default String twice(String text) {
            return echo(text) + echo(text);
        }
    }

    /** Notes the members that have had it in hand, each of which sets its trace. */
    static final class Handled extends RuntimeException {
        private static final long serialVersionUID = 1;

        final ArrayList<String> members = new ArrayList<>();

        Handled() {
            super("handled");
        }

        @Override
        public void setStackTrace(StackTraceElement[] trace) {
            members.add(Weft.nodeName());
            super.setStackTrace(trace);
        }
    }

    static class Base implements Echoing {
        final List<String> log = new ArrayList<>();

        @Override
        public String echo(String text) {
            if (text.equals("throw")) {
                throw new IllegalArgumentException(text, new IllegalStateException("cause"));
            }
            return text;
        }

        CharSequence covariant(Plain far, String text) {
            return "base " + far.echo(text);
        }

        /** It calls no other object itself, so the next method finds a path on offer that was meant for this one. */
        String byAnOverridableMethod(Plain far, String text) {
            log.add("before");
            String result = "(" + covariant(far, text) + ")";
            log.add("after");
            return result;
        }

        final String inheritedHelper(Plain far, String text) {
            return "inherited " + far.echo(text);
        }
    }

    static class Plain extends Base implements Function<String, String> {
        @Override
        String covariant(Plain far, String text) {
            log.add("override");
            return super.covariant(far, text) + " " + far.echo(text) + inheritedHelper(far, text);
        }

        @Override
        public String apply(String text) {
            return echo(text);
        }

        @Override
        public String byDefault(Echoing far, String text) {
            log.add("default");
            return super.byDefault(far, text) + far.echo(text);
        }

        String byBridges(Plain far, String text) {
            Function<String, String> function = far;
            Base base = far;
            return base.covariant(this, text)
                    + function.apply(text)
                    + far.andThen(this).apply(text);
        }

        synchronized String byALambda(Plain far, String text) {
            Supplier<String> helped = () -> log.add("lambda") + helper(far, text);
            return far.echo("first") + helped.get() + helper(far, text);
        }

        private synchronized String helper(Plain far, String text) {
            log.add("helper");
            return far.echo(text) + Thread.holdsLock(this);
        }

        String byTheHelpersOfBoth(Plain far, String text) {
            return far.helper(this, text) + helper(far, text) + Thread.holdsLock(this);
        }

        synchronized String throughFinallyBlocks(Plain far, String text) throws Exception {
            for (int turn = 0; ; turn++) {
                try (AutoCloseable _ = () -> log.add(far.echo(text))) {
                    try {
                        if (turn == 0 && !text.equals("throw")) {
                            continue;
                        }
                        return turn + far.echo(text);
                    } finally {
                        log.add(far.echo("inner " + turn));
                    }
                } finally {
                    log.add(helper(far, "outer " + turn));
                }
            }
        }

        /** Calls to and fro, and throws at the far end. No method on the way has a handler. */
        String withoutHandlers(Plain far, int hops) {
            return onward(far, hops);
        }

        private String onward(Plain far, int hops) {
            if (hops == 0) {
                throw new Handled();
            }
            return far.withoutHandlers(this, hops - 1);
        }

        synchronized List<String> takeLog() {
            List<String> taken = List.copyOf(log);
            log.clear();
            return taken;
        }
    }

    @Shared
    static class Remote extends Plain {
        static Remote beside(Box box) {
            String node = box.node();
            return Stream.generate(
                            () -> Weft.get(Remote.class, UUID.randomUUID().toString()))
                    .filter(remote -> remote.node().equals(node))
                    .findFirst()
                    .orElseThrow();
        }

        String node() {
            return Weft.nodeName();
        }

        @SuppressWarnings("WaitNotInLoop") // only an interrupt ends it
        synchronized void waitForEver(Box gate) throws InterruptedException {
            gate.add(1);
            wait();
        }

        synchronized String awaitHolding(Box gate, String text) throws InterruptedException {
            log.add("before");
            String result = await(gate, text);
            log.add("after");
            return result;
        }

        final String await(Box gate, String text) throws InterruptedException {
            return text + gate.awaitCount(gate.add(1) + 1) + Weft.nodeName();
        }
    }
}
