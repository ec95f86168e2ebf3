package dev.weft.weave.plain;

import dev.weft.weave.code.Names;
import dev.weft.weave.plain.Node.Kind;
import dev.weft.weave.plain.Rules.Findings;
import java.lang.classfile.ClassFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** One call from outside, or one static initialiser, with all that it calls. Each method is followed anew for each caller. */
final class Run {
    private static final int MOST_STEPS = 300_000;
    private static final int DEEPEST = 80;

    /** Stands for the caller of a method whose new objects need not be told apart by who called it. */
    static final Object ANY_CALLER = "any";

    private static final Object NO_CALLER = "none";

    /** A method, and all that its outcome depends on but the heap. */
    record Context(Method method, Object caller, List<Set<Node>> operands, boolean holds, boolean hasHeld) {
        boolean isEntry() {
            return caller.equals(NO_CALLER);
        }
    }

    record Outcome(Set<Node> result, boolean takesMonitor) {
        static final Outcome NONE = new Outcome(Set.of(), false);
    }

    /** Ends a run that has met too much code. */
    private static final class TooLarge extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    final Proof proof;
    final Program program;
    final DataClasses classes;
    final Findings findings;
    final Heap heap;
    final Rules rules;
    final Fields fields;
    final Calls calls;
    final Method entry;

    private final Map<Object, Outcome> outcomes = new HashMap<>();

    /** Those that this pass has begun. A recursive call gets the last pass's outcome. */
    private final Set<Object> begun = new HashSet<>();

    /** The exceptions that the JVM, the JDK and other shared objects throw. */
    private final Node foreign;

    /** All that may be thrown anywhere in the call. */
    private Set<Node> thrown;

    private int steps;
    private int depth;

    Run(Proof proof, Method entry, Findings findings) {
        this.proof = proof;
        this.program = proof.program;
        this.classes = proof.classes;
        this.findings = findings;
        this.entry = entry;
        heap = new Heap(program, classes, proof.shared);
        rules = new Rules(heap, classes, findings);
        fields = new Fields(this);
        calls = new Calls(this);
        foreign = heap.make("thrown", Kind.COPY, "java/lang/Throwable");
        thrown = Set.of(foreign);
    }

    /** False if it had to give up. */
    boolean complete(boolean holds) {
        Line line = entry.line(0);
        try {
            classes.expectAll(DataClasses.parametersOf(entry), line, findings);
            int version;
            do {
                version = heap.version() + classes.version();
                begun.clear();
                Site site = new Site(new Site.Key(entry, -1, NO_CALLER), line, holds, false);
                var _ = call(site, NO_CALLER, entry, entryOperands());
                if (entry.isConstructor()) {
                    calls.compare(site, Set.of(heap.state)); // as the codec does to the keys of what it saves or loads
                }
            } while (version != heap.version() + classes.version());
            return true;
        } catch (TooLarge _) {
            findings.add(line, Obstacle.TOO_LARGE, "");
            return false;
        } catch (RuntimeException e) {
            // The JVM may refuse such a class file too. If it does not, the class must still run.
            findings.add(line, Obstacle.UNREADABLE, e.toString());
            return false;
        }
    }

    private List<Set<Node>> entryOperands() {
        List<Set<Node>> operands = new ArrayList<>();
        if (!entry.is(ClassFile.ACC_STATIC)) {
            operands.add(Set.of(heap.self));
        }
        Set<Node> arguments = Set.of(heap.make("arguments", Kind.COPY, Names.OBJECT));
        entry.type.parameterList().forEach(_ -> operands.add(arguments));
        return operands;
    }

    void spend() {
        if (++steps > MOST_STEPS || !proof.spend()) {
            throw new TooLarge();
        }
    }

    /** Whether the method is near enough to the shared class to be its author's, and not a library's. */
    boolean isAuthors(Method method) {
        return proof.isAuthors(method.owner);
    }

    /** Follows a call of exactly this method. */
    Set<Node> call(Site site, Method method, List<Set<Node>> operands) {
        return call(site, List.of(site.key.method(), site.key.instruction()), method, operands);
    }

    Set<Node> call(Site site, Object caller, Method method, List<Set<Node>> operands) {
        if (method.is(ClassFile.ACC_ABSTRACT)) {
            return Set.of();
        }
        if (method.is(ClassFile.ACC_NATIVE)) {
            rules.refuse(site, Obstacle.REFLECTION, method.toString());
            return giveAway(site, operands, Types.of(method.type.returnType()));
        }
        boolean holds = site.holds;
        if (method.is(ClassFile.ACC_SYNCHRONIZED)) {
            if (!method.is(ClassFile.ACC_STATIC) && operands.getFirst().equals(Set.of(heap.self))) {
                holds = true;
                site.noteHold();
            } else {
                rules.refuse(site, Obstacle.PRIVATE_LOCK, method + " is synchronized");
            }
        }
        Context context = new Context(method, caller, narrow(method, operands), holds, site.hasHeld);
        return once(site, context, () -> Interpreter.run(this, context, site.line));
    }

    /** Follows a method reference, which may lead back to itself through the JDK's code with no method between. */
    Set<Node> callReference(Site site, Lambda lambda, List<Set<Node>> operands, Supplier<Set<Node>> body) {
        Object key = List.of(site.key, lambda, operands, site.holds, site.hasHeld);
        return once(site, key, () -> new Outcome(body.get(), site.takesMonitor));
    }

    /** Runs the code once in each pass for each key. Until it has ended, the last pass's outcome stands for it. */
    Set<Node> once(Site site, Object key, Supplier<Outcome> code) {
        Outcome outcome = outcomes.getOrDefault(key, Outcome.NONE);
        if (begun.add(key)) {
            spend();
            if (++depth > DEEPEST) {
                throw new TooLarge();
            }
            Outcome found = code.get();
            depth--;
            Outcome both =
                    new Outcome(Node.union(outcome.result, found.result), outcome.takesMonitor || found.takesMonitor);
            if (!both.equals(outcome)) {
                outcomes.put(key, both);
                heap.noteChange();
            }
            outcome = both;
        }
        if (outcome.takesMonitor) {
            site.noteHold();
        }
        return outcome.result;
    }

    private List<Set<Node>> narrow(Method method, List<Set<Node>> operands) {
        List<Set<Node>> narrowed = new ArrayList<>(operands);
        int first = operands.size() - method.type.parameterCount();
        for (int i = first; i < operands.size(); i++) {
            narrowed.set(i, heap.narrow(operands.get(i), Types.of(method.type.parameterType(i - first))));
        }
        return narrowed;
    }

    /** Code that is not followed gets the operands. */
    Set<Node> giveAway(Site site, List<Set<Node>> operands, String resultType) {
        operands.forEach(given -> rules.escape(site, given));
        addThrown(Set.of(heap.outside.as("java/lang/Throwable")));
        return heap.narrow(Set.of(heap.outside), resultType);
    }

    /** What a {@code new} gives. */
    Set<Node> create(Site site, String type) {
        if (JdkMethods.isValue(type)) {
            return heap.values;
        }
        if (program.isModelled(type) || JdkMethods.isOutside(type)) {
            return Set.of(heap.outside.as(type));
        }
        if (!program.isOwn(type)) {
            Node made = heap.make(site.key, Kind.LIBRARY, type);
            made.place().isFixed = type.equals(Names.OBJECT);
            return Set.of(made);
        }
        classes.unseenOverride(type).ifPresent(method -> rules.refuse(site, Obstacle.OVERRIDES, method));
        Node made = heap.make(site.key, Kind.MADE, type);
        made.place().isFixed = program.isFixed(type);
        return Set.of(made);
    }

    /** Code that casts a copy expects objects of that type in it. */
    Set<Node> cast(Site site, Set<Node> nodes, String type) {
        if (program.isOwn(type)
                && nodes.stream()
                        .anyMatch(
                                node -> node.kind() == Kind.COPY && node.type().equals(Names.OBJECT))) {
            classes.expect(type, site.line, findings);
        }
        return heap.narrow(nodes, type);
    }

    void thrown(Site site, Set<Node> exceptions) {
        rules.send(site, exceptions);
        addThrown(exceptions);
    }

    private void addThrown(Set<Node> exceptions) {
        Set<Node> all = Node.union(thrown, exceptions);
        if (all != thrown) {
            thrown = all;
            heap.link(foreign, Heap.ELEMENTS, exceptions); // one of the JDK's or Weft's may have it as its cause
            heap.noteChange();
        }
    }

    Set<Node> caught(Site site, String type) {
        classes.expect(type, site.line, findings);
        return heap.narrow(thrown, type);
    }
}
