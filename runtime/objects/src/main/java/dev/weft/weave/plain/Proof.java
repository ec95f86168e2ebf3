package dev.weft.weave.plain;

import dev.weft.weave.code.Names;
import dev.weft.weave.plain.Rules.Findings;
import dev.weft.weave.plain.Verdict.Reason;
import java.lang.classfile.ClassFile;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The proof for objects of exactly one shared class. It can be extended to further methods and classes of data. */
final class Proof {
    /** A node makes the proof before an object's first call. This keeps that to a few seconds at worst. */
    private static final int MOST_STEPS = 2_000_000;

    final Program program;
    final String shared;
    final DataClasses classes;
    final Constants constants = new Constants(this);

    private final String home;
    private final boolean findsAllReasons;
    private int steps;

    /** The methods that are proved for a caller that holds no monitor. */
    private final Set<Method> entries = new LinkedHashSet<>();

    /** The first that has been found for each line. */
    private final Map<Line, String> reasons = new HashMap<>();

    Proof(Program program, String shared, boolean findsAllReasons) {
        this.findsAllReasons = findsAllReasons;
        this.program = program;
        this.shared = shared;
        classes = new DataClasses(program);
        home = homeOf(shared);
        classes.addDeclaredIn(shared);
        Findings findings = findingsOf("");
        entries.addAll(Entries.of(program, shared, findings));
        classes.unseenOverride(shared).ifPresent(method -> findings.add(firstLine(), Obstacle.OVERRIDES, method));
        if (classes.hasSerialHooks(shared)) {
            findings.add(firstLine(), Obstacle.HOOKS, Types.simple(shared));
        }
    }

    /** The first two names of its package, such as {@code com/acme/}. */
    private static String homeOf(String type) {
        String folder = Types.packageOf(type);
        int second = folder.indexOf('/', folder.indexOf('/') + 1);
        return second < 0 ? folder : folder.substring(0, second + 1);
    }

    /** False once the proof has taken too many steps, or has failed and need not say all the ways. */
    boolean spend() {
        return ++steps <= MOST_STEPS && (findsAllReasons || reasons.isEmpty());
    }

    boolean isAuthors(String type) {
        return homeOf(type).equals(home);
    }

    Line firstLine() {
        return program.methods(shared).values().stream()
                .filter(Method::isConstructor)
                .map(constructor -> constructor.line(0))
                .findFirst()
                .orElseGet(() -> new Line(Method.fileOf(program.model(shared)), 0));
    }

    boolean hasEntry(Method method) {
        return entries.contains(method);
    }

    void addExactEntry(Method method) {
        entries.add(method);
    }

    /** A call on another object may run this method in an object of this class. */
    void addEntry(Method named) {
        Method method = named.isOverridable() ? program.select(shared, named.name, named.type) : named;
        if (method != null && !method.is(ClassFile.ACC_ABSTRACT)) {
            entries.add(method);
        }
    }

    /** Runs every way into the object, until no run has met a further method or class. */
    Verdict complete() {
        int known;
        do {
            known = classes.version() + entries.size();
            for (Method method : program.allMethods(shared)) {
                boolean isConstructor =
                        method.owner.equals(shared) && method.signature().equals("<init>()V");
                if (isConstructor || Entries.isTimer(method)) {
                    run(method, true);
                } else if (Entries.isLoadHook(method)) {
                    addEntry(method);
                }
            }
            List.copyOf(entries).forEach(entry -> run(entry, false));
        } while (known != classes.version() + entries.size());
        return new Verdict(
                Names.dotted(shared),
                reasons.entrySet().stream()
                        .map(found ->
                                new Reason(found.getKey().file(), found.getKey().number(), found.getValue()))
                        .sorted(Comparator.comparing(Reason::file).thenComparingInt(Reason::line))
                        .toList());
    }

    private void run(Method entry, boolean holds) {
        Method method = entry;
        if (holds && entry.isOverridable()) {
            method = Objects.requireNonNullElse(program.select(shared, entry.name, entry.type), entry);
        }
        var _ = new Run(this, method, findingsOf(method.toString())).complete(holds);
    }

    Findings findingsOf(String entry) {
        return (line, obstacle, subject) -> reasons.computeIfAbsent(
                line, _ -> (entry.isEmpty() ? "This line" : entry) + " " + obstacle.about(subject) + ".");
    }
}
