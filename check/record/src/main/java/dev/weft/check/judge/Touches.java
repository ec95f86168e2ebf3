package dev.weft.check.judge;

import dev.weft.check.record.Fault;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Which faults can have delayed or failed an operation's thread, and why.
 *
 * @param unproven whether {@link Reason#UNPROVEN} counts
 */
record Touches(Timeline timeline, Whereabouts whereabouts, boolean unproven) {
    /** Where several hold, the first is given. */
    enum Reason {
        CLIENT("hit the client or all processes"),
        OWNER("hit an object's owner"),
        LOAN("hit a node where an object was seen on loan"),
        TWO_NODES("left two nodes out at once"),
        ANY_NODE("hit a node that a plan may have depended on"),
        UNPROVEN("hit a node that may have had an object");

        final String text;

        Reason(String text) {
            this.text = text;
        }
    }

    record Touch(Fault fault, Reason reason) {}

    Touches proven() {
        return new Touches(timeline, whereabouts, false);
    }

    Stream<Touch> of(Operation op) {
        return of(op, op.from(), op.to());
    }

    Stream<Touch> of(Operation op, long from, long to) {
        return timeline.spans(from, to)
                .flatMap(span -> reason(span, op, to).map(reason -> new Touch(span.fault(), reason)).stream());
    }

    boolean any(Operation op, long from, long to) {
        return of(op, from, to).findAny().isPresent();
    }

    private Optional<Reason> reason(Timeline.Span span, Operation op, long to) {
        if (span.fault().hits(op.client())) {
            return Optional.of(Reason.CLIENT);
        }
        if (span.nodes().isEmpty()) {
            return Optional.empty();
        }
        List<Reason> reasons = new ArrayList<>();
        long from = Math.max(op.from(), span.fault().start());
        long until = Math.min(to, span.over());
        for (long object : op.objects()) {
            for (Whereabouts.Stay stay : whereabouts.withStubs(object, op.from(), from, until)) {
                if (span.nodes().contains(stay.node())) {
                    reasons.add(reason(stay, from, until));
                }
            }
        }
        if (span.wideFrom() <= to) {
            reasons.add(Reason.TWO_NODES);
        }
        if (op.dependsOnEveryNode()) {
            reasons.add(Reason.ANY_NODE);
        }
        return reasons.stream().min(Comparator.naturalOrder()).filter(reason -> unproven || reason != Reason.UNPROVEN);
    }

    private static Reason reason(Whereabouts.Stay stay, long from, long to) {
        Watched.Term term = stay.term();
        if (to < term.firstSeen() - Watched.THREE_LOOKS) {
            return Reason.UNPROVEN;
        }
        if (from <= Math.min(term.to(), term.lastSeen() + Watched.THREE_LOOKS)) {
            return Reason.OWNER;
        }
        return from <= stay.seenTo() ? Reason.LOAN : Reason.UNPROVEN;
    }

    /** The operation, and on further lines its route and each fault that touched it. */
    String describe(Operation op) {
        Stream<String> faults = of(op).map(touch -> "at %+d ms a fault %s: %s"
                .formatted((touch.fault.start() - op.from()) / 1_000, touch.reason.text, touch.fault.toLine()));
        return Stream.concat(Stream.of(op.toString(), "route: " + route(op)), faults)
                .collect(Collectors.joining("\n    "));
    }

    /** The nodes that the thread reported. For its other objects, brackets hold the nodes that they were on meanwhile. */
    private String route(Operation op) {
        Stream<String> unreported = LongStream.of(op.objects())
                .skip(op.trail().size())
                .mapToObj(object -> whereabouts.of(object, op.from(), op.to()).stream()
                        .map(Whereabouts.Stay::node)
                        .distinct()
                        .collect(Collectors.joining(" or ", "[", "]")));
        return Stream.of(Stream.of(op.client()), op.trail().stream(), unreported)
                .flatMap(nodes -> nodes)
                .collect(Collectors.joining(" > "));
    }
}
