package dev.weft.weave.plain;

import dev.weft.weave.plain.Node.Kind;
import dev.weft.weave.plain.Node.Place;
import java.util.Objects;
import java.util.Set;

/** What a plain class may not do with objects. Every change, store and copy of the abstract run comes through here. */
final class Rules {
    /** Is told what stands in the way. */
    interface Findings {
        void add(Line line, Obstacle obstacle, String subject);
    }

    private final Heap heap;
    private final DataClasses classes;
    private final Findings findings;

    Rules(Heap heap, DataClasses classes, Findings findings) {
        this.heap = heap;
        this.classes = classes;
        this.findings = findings;
    }

    void refuse(Site site, Obstacle obstacle, String subject) {
        findings.add(site.line, obstacle, subject);
    }

    /** The objects are changed here. */
    void change(Site site, Node target, String what) {
        boolean isState = target.kind() == Kind.SELF
                || target.kind() == Kind.STATE
                || (target.place().isAttached && site.hasHeld && Heap.isChangeable(target));
        if (isState && !site.holds) {
            refuse(site, Obstacle.UNLOCKED_WRITE, what);
        }
    }

    /** The objects come to hold these. */
    void store(Site site, Node target, String slot, Set<Node> held) {
        heap.link(target, slot, held);
        if (target.place().isAttached) {
            attach(site, held);
        }
        if (target.place().isOutside) {
            escape(site, held);
        }
    }

    private void attach(Site site, Set<Node> held) {
        for (Node node : copied(held)) {
            Place place = node.place();
            if (place.isOutside && Heap.isChangeable(node)) {
                // One that this call has given out is reported where it does so.
                if (place == heap.outside.place()) {
                    refuse(site, Obstacle.STATIC_IN_STATE, "");
                }
            } else if (node.kind() == Kind.LAMBDA) {
                if (hasCapturedData(node)) {
                    refuse(site, Obstacle.KEEPS_CALLBACK, "");
                } else {
                    classes.add(Objects.requireNonNull(place.lambda));
                }
            } else if (node.kind() == Kind.MADE) {
                classes.add(node.type(), site.line, findings);
            }
            if (!place.isAttached && isLocal(node)) {
                place.isAttached = true;
                heap.noteChange();
            }
        }
    }

    /** Code outside the call may get these, and keep them. */
    void escape(Site site, Set<Node> given) {
        for (Node node : Heap.reach(given, _ -> true)) {
            Place place = node.place();
            if (place.isAttached && Heap.isChangeable(node)) {
                refuse(site, Obstacle.ESCAPE, "");
            } else if (isCallback(node)) {
                refuse(site, Obstacle.SENDS_CALLBACK, "");
            }
            if (!place.isOutside && isLocal(node)) {
                place.isOutside = true;
                heap.noteChange();
            }
        }
    }

    /** Copies of these go to another shared object, or to the caller. */
    void send(Site site, Set<Node> sent) {
        if (sent.stream().anyMatch(node -> node.kind() == Kind.LAMBDA)
                || copied(sent).stream().anyMatch(this::isCallback)) {
            refuse(site, Obstacle.SENDS_CALLBACK, "");
        }
    }

    /** All that a copy or a save of these would take along. It is refused if it meets a stream. */
    private static Set<Node> copied(Set<Node> from) {
        return Heap.reach(from, node -> node.kind() != Kind.LIBRARY || !JdkMethods.isStream(node.type()));
    }

    private static boolean isLocal(Node node) {
        return switch (node.kind()) {
            case MADE, LIBRARY, LAMBDA, COPY -> true;
            case SELF, VALUE, STATE, CONSTANT, STATIC, OUTSIDE -> false;
        };
    }

    /** Whether it would borrow, or run in this object, if other code called it. */
    private boolean isCallback(Node node) {
        return node.kind() == Kind.LAMBDA
                ? hasCapturedData(node)
                : node.kind() == Kind.MADE && classes.isCallback(node.type());
    }

    private static boolean hasCapturedData(Node lambda) {
        return Heap.reach(Set.of(lambda), _ -> true).stream()
                .anyMatch(node -> node.kind() == Kind.SELF || Heap.isChangeable(node));
    }
}
