package dev.weft.weave.plain;

import dev.weft.weave.code.Names;
import dev.weft.weave.plain.Effect.Gives;
import dev.weft.weave.plain.Effect.Trait;
import dev.weft.weave.plain.Node.Kind;
import java.lang.classfile.ClassFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * One call of a listed method in an abstract run. All that the method may have in hand goes into one pool. Each function
 * that it may reach is called with all of the pool, and adds its results, until the pool is complete.
 */
final class JdkCall {
    /** The functions that a sorted collection may call, itself or through its comparator. */
    private static final Set<String> ORDERS = Names.words("""
            java/util/Comparator java/util/function/Function java/util/function/ToIntFunction
            java/util/function/ToLongFunction java/util/function/ToDoubleFunction""");

    /** The slots of a mapped stream for the stream before it, and for its function. */
    private static final String UPSTREAM = "upstream";

    private static final String MAPPER = "mapper";

    /** The method that has made a mapped stream. */
    record Mapping(Target target, Effect effect) {}

    private final Run run;
    private final Heap heap;
    private final Site site;
    private final Target target;
    private final Effect effect;
    private final List<Set<Node>> operands = new ArrayList<>();

    /** The operands that it takes elements from, with the objects behind those. */
    private final Set<Node> sources = new LinkedHashSet<>();

    /** Those that it was given to call, and those that its sources keep. */
    private final Set<Node> functions = new LinkedHashSet<>();

    private final Set<Node> pool = new LinkedHashSet<>();

    /** What its functions have given it to fill. */
    private final Set<Node> supplied = new LinkedHashSet<>();

    /** What the functions among its own operands have given. */
    private final Set<Node> mapped = new LinkedHashSet<>();

    JdkCall(Run run, Site site, Target target, Effect effect, List<Set<Node>> given) {
        this.run = run;
        this.heap = run.heap;
        this.site = site;
        this.target = target;
        this.effect = effect;
        List<String> types = target.operandTypes();
        for (int i = 0; i < types.size(); i++) {
            operands.add(heap.narrow(given.get(i), types.get(i)));
        }
    }

    Set<Node> result() {
        Set<Node> given = run();
        return target.type().returnType().isPrimitive() ? heap.values : heap.narrow(make(given), target.resultType());
    }

    /** Gives the functions among the operands. */
    private Set<Node> run() {
        Set<Node> given = sortOperands();
        boolean held = site.holds;
        if (effect.has(Trait.LOCKS) && operands.getFirst().equals(Set.of(heap.self))) {
            site.holds = true;
            site.noteHold();
        }
        int size;
        do {
            size = size();
            gather();
        } while (size != size());
        site.holds = held;
        change();
        checkOutside();
        if (effect.has(Trait.THROWS)) {
            run.thrown(site, heap.narrow(pool(), "java/lang/Throwable"));
        }
        if (target.isConstructor()) {
            construct(given);
        }
        return given;
    }

    private int size() {
        return pool.size() + sources.size() + functions.size() + supplied.size() + (site.hasHeld ? 1 : 0);
    }

    private Set<Node> pool() {
        return new LinkedHashSet<>(pool);
    }

    /** Gives the functions among the operands. */
    private Set<Node> sortOperands() {
        pool.add(heap.value);
        if (effect.has(Trait.NAMES)) {
            pool.add(heap.constant);
        }
        if (effect.gives() == Gives.COLLECTED || effect.has(Trait.NESTS)) {
            pool.add(made(Names.OBJECT));
        }
        List<String> types = target.operandTypes();
        for (int i = target.isConstructor() ? 1 : 0; i < types.size(); i++) {
            String type = types.get(i);
            boolean isReceiver = i == 0 && !target.isStatic();
            if (JdkMethods.isFunction(type)) {
                operands.get(i).forEach(function -> addFunction(function, type));
            } else if (isReceiver && target.name().equals("clone")) {
                sources.addAll(operands.get(i));
            } else if ((JdkMethods.isElement(type) && !effect.has(Trait.ARRAYS))
                    || (JdkMethods.isThrowable(type) && !isReceiver)) {
                pool.addAll(operands.get(i));
            } else {
                sources.addAll(operands.get(i));
            }
            if (JdkMethods.isStream(type) && operands.get(i).stream().anyMatch(node -> node.kind() == Kind.OUTSIDE)) {
                run.rules.refuse(site, Obstacle.TASK, "a stream from elsewhere may be parallel");
            }
        }
        return new LinkedHashSet<>(functions);
    }

    private void addFunction(Node function, String type) {
        functions.add(function);
        if ((function.kind() == Kind.COPY || function.kind() == Kind.OUTSIDE) && !run.program.isOwn(function.type())) {
            run.rules.refuse(site, Obstacle.TAKES_CODE, Types.simple(type));
        }
    }

    /** One round of adding to the pool, and of calling all that the method may call. */
    private void gather() {
        sources.addAll(supplied);
        for (Node source : List.copyOf(sources)) {
            sources.addAll(source.place().slot(Heap.BACKING));
            pool.addAll(elementsOf(source));
        }
        if (effect.has(Trait.INERT)) {
            return;
        }
        if (has(Trait.FLATTENS)) {
            List.copyOf(pool).forEach(element -> pool.addAll(elementsOf(element)));
        }
        Set<Node> reached = reached();
        for (Node node : reached) {
            run.spend();
            functions.addAll(node.place().slot(Heap.FUNCTIONS));
            callImplicitly(node, reached);
            if (node.place().mapping != null) {
                mapAgain(node, node.place().mapping);
            }
            if (effect.has(Trait.TELLS)) {
                callForText(node);
            }
        }
        List.copyOf(sources).forEach(this::iterate);
        List.copyOf(functions).forEach(this::callFunction);
    }

    /** A mapped stream shows only its function's results. But that function, and all before it, run when the stream is used. */
    private void mapAgain(Node stream, Mapping mapping) {
        var _ = run.once(site, List.of(site.key, stream, site.holds, site.hasHeld), () -> {
            List<Set<Node>> kept =
                    List.of(stream.place().slot(UPSTREAM), stream.place().slot(MAPPER));
            JdkCall again = new JdkCall(run, site, mapping.target(), mapping.effect(), kept);
            again.fillMapped(stream, again.run());
            return new Run.Outcome(Set.of(), site.takesMonitor);
        });
    }

    private void fillMapped(Node stream, Set<Node> given) {
        // One of the JDK's own functions may give its argument.
        boolean isOwn = given.stream().allMatch(function -> function.kind() == Kind.LAMBDA);
        Set<Node> elements = new LinkedHashSet<>(heap.values);
        for (Node result : isOwn ? mapped : pool) {
            elements.addAll(isOwn && effect.has(Trait.FLATTENS) ? elementsOf(result) : Set.of(result));
        }
        heap.link(stream, Heap.ELEMENTS, elements);
    }

    /** A logging library has functions and messages of its own. */
    private void callForText(Node node) {
        if (node.kind() == Kind.LAMBDA) {
            pool.addAll(call(node, Objects.requireNonNull(node.place().lambda), pool()));
        }
        for (String type : run.calls.classesOf(node, Names.OBJECT)) {
            run.program.supertypes(type).stream()
                    .filter(level ->
                            Names.matches(level, "org/apache/logging/.*") && !type.startsWith("org/apache/logging/"))
                    .forEach(level -> run.rules.refuse(site, Obstacle.OVERRIDES, Types.simple(level)));
        }
    }

    /** Whether this method has the trait, or one that has made a stream or a collector of this call. */
    private boolean has(Trait trait) {
        return effect.has(trait)
                || sources.stream().anyMatch(source -> source.place().traits.contains(trait))
                || functions.stream()
                        .anyMatch(function -> function.place().traits.contains(trait)
                                || (function.kind().isOpen() && function.type().equals("java/util/stream/Collector")));
    }

    private Set<Node> elementsOf(Node node) {
        if (JdkMethods.isLeaf(node.type()) || node.kind() == Kind.LAMBDA || isOnlyTheApplications(node)) {
            return Set.of();
        }
        if (node.kind() == Kind.STATIC && node.type().equals("java/util/EnumSet")) {
            return Set.of(heap.constant);
        }
        Set<Node> elements = run.fields.readElements(site, Set.of(node));
        for (Node behind : Heap.behind(node)) {
            elements = Node.union(elements, run.fields.readElements(site, Set.of(behind)));
        }
        return elements;
    }

    /** Whether the objects inherit no elements from the JDK. */
    private boolean isOnlyTheApplications(Node node) {
        Program program = run.program;
        return program.isOwn(node.type())
                && !program.is(node.type(), ClassFile.ACC_INTERFACE)
                && program.supertypes(node.type()).stream()
                        .noneMatch(level -> JdkMethods.isThrowable(level)
                                || JdkMethods.isContainer(level)
                                || level.equals("java/util/concurrent/atomic/AtomicReference"));
    }

    /** All that the JDK's code can get at by itself. */
    private Set<Node> reached() {
        List<Node> found = new ArrayList<>(sources);
        found.addAll(pool);
        found.addAll(functions);
        if (target.isConstructor()) {
            found.addAll(operands.getFirst());
        }
        Set<Node> seen = new LinkedHashSet<>(found);
        for (int i = 0; i < found.size(); i++) {
            Node node = found.get(i);
            for (Node next : Node.union(elementsOf(node), node.place().slot(Heap.BACKING))) {
                if (seen.add(next)) {
                    found.add(next);
                }
            }
        }
        seen.remove(heap.value);
        return seen;
    }

    private void callImplicitly(Node node, Set<Node> reached) {
        for (String type : run.calls.classesOf(node, Names.OBJECT)) {
            for (Method method : run.classes.overrides(type)) {
                if (JdkMethods.IMPLICIT.contains(method.name)) {
                    Set<Node> given = method.name.equals("removeEldestEntry") ? Set.of(entryOf(Set.of(node))) : reached;
                    Set<Node> result = call(run.calls.exactly(node, type), method, given);
                    if (method.name.equals("getCause")) {
                        pool.addAll(result);
                    }
                }
            }
        }
        if (node.kind().isOpen()
                && node.kind() != Kind.OUTSIDE
                && !JdkMethods.isLeaf(node.type())
                && !isOnlyTheApplications(node)) {
            callOrders(node, reached);
        } else if (node.kind() == Kind.LAMBDA
                && Objects.requireNonNull(node.place().lambda).method().equals("compareTo")) {
            var _ = call(node, node.place().lambda, reached);
        }
    }

    /** The objects may hold sorted collections, with any of the known functions in their comparators. */
    private void callOrders(Node holder, Set<Node> reached) {
        Node any = holder.as(Names.OBJECT);
        for (Lambda lambda : run.classes.lambdas()) {
            if (isOrder(lambda.face()) || lambda.method().equals("compareTo")) {
                var _ = call(any, lambda, reached);
            }
        }
        for (String type : run.calls.classesOf(any, Names.OBJECT)) {
            if (isOrder(type)) {
                functionsOf(type).forEach(method -> call(run.calls.exactly(any, type), method, reached));
            }
        }
    }

    private boolean isOrder(String type) {
        return run.program.supertypes(type).stream().anyMatch(ORDERS::contains);
    }

    private List<Method> functionsOf(String type) {
        return run.classes.overrides(type).stream()
                .filter(method -> JdkMethods.isCalledAsFunction(method.name))
                .toList();
    }

    /** The application's own iterables and iterators give their elements by their code. */
    private void iterate(Node source) {
        List<Lambda> lambdas = run.calls.lambdasOf(site, source, "java/lang/Iterable");
        lambdas.stream()
                .filter(lambda -> lambda.method().equals("iterator"))
                .forEach(lambda -> sources.addAll(call(source, lambda, Set.of())));
        for (String type : run.calls.classesOf(source, Names.OBJECT)) {
            for (Method method : run.classes.overrides(type)) {
                if (JdkMethods.ITERATING.contains(method.name)) {
                    Set<Node> result = call(run.calls.exactly(source, type), method, Set.of());
                    (method.name.equals("iterator") ? sources : pool).addAll(result);
                }
            }
        }
    }

    private void callFunction(Node function) {
        if (function.kind() == Kind.LAMBDA) {
            Set<Node> result = callFunction(function, Objects.requireNonNull(function.place().lambda));
            if (operands.getLast().contains(function)) {
                mapped.addAll(result);
            }
            return;
        }
        if (!run.program.isOwn(function.type())) {
            pool.addAll(elementsOf(function));
        }
        // One of the JDK's functions that this call has not made may be composed of any that are known.
        boolean mayBeComposed = function.kind().isOpen() && !run.program.isOwn(function.type());
        Node any = mayBeComposed ? function.as(Names.OBJECT) : function;
        boolean isOrder = function.type().equals("java/util/Comparator");
        for (Lambda lambda : run.calls.lambdasOf(site, any, any.type())) {
            if (!isOrder || isOrder(lambda.face())) {
                var _ = callFunction(any, lambda);
            }
        }
        for (String type : run.calls.classesOf(any, Names.OBJECT)) {
            for (Method method : !isOrder || isOrder(type) ? functionsOf(type) : List.<Method>of()) {
                gave(call(run.calls.exactly(any, type), method, pool()), method.type.parameterCount());
            }
        }
    }

    private Set<Node> callFunction(Node holder, Lambda lambda) {
        Set<Node> result = JdkMethods.isCalledAsFunction(lambda.method()) ? call(holder, lambda, pool()) : Set.of();
        gave(result, lambda.type().parameterCount());
        return result;
    }

    private void gave(Set<Node> result, int parameters) {
        pool.addAll(result);
        if (effect.has(Trait.FILLS) && effect.gives() == Gives.COLLECTED && parameters == 0) {
            supplied.addAll(result);
        } else if (effect.has(Trait.FILLS)
                && effect.gives() == Gives.NEW
                && effect.changed().isEmpty()) {
            supplied.addAll(heap.narrow(result, "[Ljava/lang/Object;"));
        }
    }

    private Set<Node> call(Node holder, Lambda lambda, Set<Node> given) {
        return run.calls.invokeLambda(
                site, holder, lambda, Collections.nCopies(lambda.type().parameterCount(), given));
    }

    private Set<Node> call(Node receiver, Method method, Set<Node> given) {
        List<Set<Node>> all = new ArrayList<>(Collections.nCopies(method.type.parameterCount(), given));
        all.addFirst(Set.of(receiver));
        return run.call(site, Run.ANY_CALLER, method, all);
    }

    /** An object of the process whose class is not known may keep whatever its methods are given. */
    private void checkOutside() {
        if (effect.gives() == Gives.OUTSIDE) {
            operands.forEach(given -> run.rules.send(site, given));
            var _ = run.giveAway(site, operands, Names.OBJECT);
        } else if (!effect.has(Trait.INERT) && !effect.has(Trait.PRINTS)) {
            Set<Node> reached = reached();
            if (reached.stream().anyMatch(this::isUnknown)) {
                reached.removeAll(functions);
                reached.removeIf(node -> !node.place().isAttached);
                run.rules.escape(site, reached);
            }
            if (!target.isStatic() && operands.getFirst().stream().anyMatch(this::isUnknown)) {
                operands.forEach(given -> run.rules.escape(site, given));
            }
        }
    }

    private boolean isUnknown(Node node) {
        return node.kind() == Kind.OUTSIDE && !run.program.isOwn(node.type()) && !JdkMethods.isLeaf(node.type());
    }

    private void change() {
        Set<Node> changed = new LinkedHashSet<>(supplied);
        effect.changed().forEach(operand -> changed.addAll(operands.get(operand)));
        if (effect.has(Trait.REORDERS)
                && run.classes.hasAccessOrder()
                && target.owner().endsWith("Map")) {
            changed.addAll(operands.getFirst());
        }
        if (!effect.has(Trait.INERT)) {
            reached().stream().filter(this::isChangedInPassing).forEach(node -> {
                Node.union(Set.of(node), Heap.behind(node)).forEach(each -> run.rules.change(site, each, what()));
            });
        }
        List.copyOf(changed).forEach(view -> changed.addAll(Heap.behind(view)));
        for (Node node : changed) {
            if (node.kind() != Kind.SELF) {
                run.rules.change(site, node, what());
            }
            if (effect.has(Trait.STORES) || effect.has(Trait.FILLS)) {
                run.rules.store(site, node, Heap.ELEMENTS, JdkMethods.isLeaf(node.type()) ? Set.of() : pool());
            }
        }
        if (effect.has(Trait.GROUPS)
                && !operands.get(1).stream()
                        .allMatch(factory -> Heap.reach(Set.of(factory), _ -> true).stream()
                                .noneMatch(held -> held.kind() == Kind.SELF || Heap.isChangeable(held)))) {
            run.rules.refuse(site, Obstacle.UNKNOWN, target + " with a map that may not be empty");
        }
    }

    private String what() {
        return "the state, by " + target + ",";
    }

    /** A stream may draw from a generator or feed statistics, and a comparison of maps looks keys up in one of them. */
    private boolean isChangedInPassing(Node node) {
        boolean mayCompare = !effect.has(Trait.PRINTS)
                && (target.type().parameterCount() > 0
                        || JdkMethods.isStream(target.owner())
                        || sources.stream().anyMatch(source -> JdkMethods.isStream(source.type())));
        return node.place().traits.contains(Trait.DRAWS)
                || (functions.contains(node) && node.kind() != Kind.LAMBDA && JdkMethods.mayBeStatistics(node.type()))
                || (mayCompare
                        && run.classes.hasAccessOrder()
                        && node.kind() != Kind.SELF
                        && !heap.narrow(Set.of(node), "java/util/LinkedHashMap").isEmpty());
    }

    private void construct(Set<Node> given) {
        if (target.owner().equals("java/util/LinkedHashMap") && target.type().parameterCount() == 3) {
            run.classes.addAccessOrder();
        }
        for (Node made : operands.getFirst()) {
            if (made.kind() != Kind.SELF && !JdkMethods.isLeaf(target.owner())) {
                heap.link(made, Heap.ELEMENTS, pool());
                keepOrder(made, given);
            }
        }
    }

    /** A copy of a sorted collection has its comparator. */
    private void keepOrder(Node copy, Set<Node> given) {
        heap.link(copy, Heap.FUNCTIONS, given);
        if (Names.matches(target.owner(), ".*(Tree|Priority|SkipList).*")) {
            sources.forEach(
                    source -> heap.link(copy, Heap.FUNCTIONS, source.place().slot(Heap.FUNCTIONS)));
        }
    }

    private Set<Node> make(Set<Node> given) {
        String type = target.resultType();
        return switch (effect.gives()) {
            case VALUE -> heap.values;
            case OUTSIDE -> Set.of(heap.outside);
            case ELEMENT -> pool();
            case RECEIVER -> {
                Set<Node> any = new LinkedHashSet<>(operands.getFirst());
                effect.changed().forEach(operand -> any.addAll(operands.get(operand)));
                yield any;
            }
            case MAPPED -> {
                Node stream = made(type);
                stream.place().traits = Set.of();
                stream.place().mapping = new Mapping(target, effect);
                heap.link(stream, UPSTREAM, operands.getFirst());
                heap.link(stream, MAPPER, given);
                fillMapped(stream, given);
                yield Set.of(stream);
            }
            case NEW, FIXED -> makeNew(given);
            case VIEW -> {
                if (effect.has(Trait.NESTS)) {
                    heap.link(made(Names.OBJECT), Heap.ELEMENTS, pool());
                }
                yield Set.of(view(made(type), sources, given));
            }
            case ENTRIES -> {
                Node entries = view(made(type), sources, given);
                heap.link(entries, Heap.ELEMENTS, Set.of(entryOf(sources)));
                yield Set.of(entries);
            }
            case COLLECTED -> {
                Node container = made(Names.OBJECT);
                heap.link(container, Heap.ELEMENTS, pool());
                yield has(Trait.FINISHES) ? pool() : Node.union(Set.of(container), Node.union(heap.values, supplied));
            }
        };
    }

    private Set<Node> makeNew(Set<Node> given) {
        String type = target.resultType();
        boolean isClone = target.name().equals("clone");
        Node made = made(isClone ? target.owner() : type);
        made.place().isFixed = effect.gives() == Gives.FIXED || JdkMethods.isFunction(type);
        if (!JdkMethods.isLeaf(made.type())) {
            heap.link(made, Heap.ELEMENTS, pool());
        }
        keepOrder(made, JdkMethods.isFunction(type) ? given : Set.of());
        Set<Node> result = new LinkedHashSet<>(supplied);
        result.add(made);
        if (effect.gives() == Gives.NEW) {
            effect.changed().forEach(operand -> result.addAll(operands.get(operand)));
        }
        // The clone of one of the application's objects is taken for the original.
        for (Node original : isClone ? operands.getFirst() : Set.<Node>of()) {
            run.calls
                    .classesOf(original, target.owner())
                    .forEach(known -> result.add(run.calls.exactly(original, known)));
        }
        return result;
    }

    private Node made(String type) {
        Node made = heap.make(List.of(site.key, target), Kind.LIBRARY, type);
        made.place().traits = effect.traits();
        return made;
    }

    private Node view(Node view, Set<Node> behind, Set<Node> given) {
        heap.link(view, Heap.BACKING, behind);
        heap.link(view, Heap.FUNCTIONS, given);
        heap.link(view, Heap.ELEMENTS, pool());
        return view;
    }

    private Node entryOf(Set<Node> maps) {
        return view(made("java/util/Map$Entry"), maps, Set.of());
    }
}
