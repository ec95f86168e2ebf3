package dev.weft.weave.plain;

import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.ClassInfo.FieldInfo;
import dev.weft.weave.plain.Node.Kind;
import java.lang.classfile.ClassFile;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** Reads and writes fields, statics and the elements of arrays in an abstract run. */
final class Fields {
    private final Run run;
    private final Heap heap;
    private final Program program;

    /** What a static initialiser stores in its own class's final statics, by name. */
    private final Map<String, Set<Node>> initialised = new HashMap<>();

    Fields(Run run) {
        this.run = run;
        this.heap = run.heap;
        this.program = run.program;
    }

    Map<String, Set<Node>> initialised() {
        return initialised;
    }

    Set<Node> read(Site site, Set<Node> objects, String owner, String name) {
        FieldInfo field = program.hierarchy.field(owner, name);
        if (field == null) {
            run.rules.refuse(site, Obstacle.UNKNOWN, Types.simple(owner) + "." + name);
            return Set.of(heap.outside);
        }
        Set<Node> held = new LinkedHashSet<>();
        for (Node object : heap.narrow(objects, owner)) {
            if (field.is(ClassFile.ACC_TRANSIENT) && mayBeShared(object, owner)) {
                held.add(heap.outside);
            }
            if (object.kind().isOpen() && program.isEnum(field.owner())) {
                held.add(run.proof.constants.isConstant(field) ? heap.constant : heap.outside);
            } else if (!field.is(ClassFile.ACC_TRANSIENT) || object.kind() != Kind.SELF) {
                held.addAll(heap.read(site, object, slot(field)));
            }
            if (isAnothers(object, owner)) {
                held.add(heap.state); // it may be this object after all
                if (!program.hierarchy.isImmutable(field.type())) {
                    run.rules.refuse(site, Obstacle.OTHERS_PART, describe(field));
                }
            }
        }
        if (program.hierarchy.isImmutable(field.type())
                && objects.stream().anyMatch(object -> isAnothers(object, owner))) {
            run.classes.addImmutable(Types.of(field.type()));
        }
        return heap.narrow(held, Types.of(field.type()));
    }

    /** @param isNew whether the object is still being made, and so in no state yet */
    void write(Site site, Set<Node> objects, String owner, String name, Set<Node> stored, boolean isNew) {
        FieldInfo field = program.hierarchy.field(owner, name);
        if (field == null) {
            run.rules.refuse(site, Obstacle.UNKNOWN, Types.simple(owner) + "." + name);
            return;
        }
        for (Node object : heap.narrow(objects, owner)) {
            if (isAnothers(object, owner)) {
                run.rules.refuse(site, Obstacle.OTHERS_FIELD, describe(field));
            }
            if (object.kind() == Kind.CONSTANT || (object.kind() == Kind.SELF && field.is(ClassFile.ACC_TRANSIENT))) {
                run.rules.escape(site, stored); // an enum constant's fields belong to the process too
                continue;
            }
            if (!isNew || object.kind() == Kind.SELF) {
                run.rules.change(site, object, describe(field));
            }
            run.rules.store(site, object, slot(field), stored);
        }
    }

    private boolean mayBeShared(Node object, String owner) {
        return object.kind() == Kind.SELF || isAnothers(object, owner);
    }

    private boolean isAnothers(Node object, String owner) {
        return object.kind().isOpen() && program.mayBeShared(object.type(), owner);
    }

    static String slot(FieldInfo field) {
        return field.owner() + "." + field.name();
    }

    private static String describe(FieldInfo field) {
        return Types.simple(field.owner()) + "." + field.name();
    }

    Set<Node> readStatic(Site site, String owner, String name) {
        FieldInfo field = program.hierarchy.field(owner, name);
        if (field == null) {
            run.rules.refuse(site, Obstacle.UNKNOWN, Types.simple(owner) + "." + name);
            return Set.of(heap.outside);
        }
        String type = Types.of(field.type());
        if (isInitialising(field)) {
            return initialised.getOrDefault(name, Set.of());
        }
        if (!program.isOwn(field.owner()) || program.isModelled(field.owner())) {
            return heap.narrow(Set.of(JdkMethods.holdsValues(field.owner()) ? heap.value : heap.outside), type);
        }
        if (!field.is(ClassFile.ACC_FINAL) || program.hierarchy.isImmutable(field.type())) {
            return heap.narrow(Set.of(heap.outside), type);
        }
        return heap.narrow(run.proof.constants.valueOf(field, heap), type);
    }

    void writeStatic(Site site, String owner, String name, Set<Node> stored) {
        FieldInfo field = program.hierarchy.field(owner, name);
        if (field != null && isInitialising(field)) {
            Set<Node> before = initialised.getOrDefault(name, Set.of());
            if (!before.containsAll(stored)) {
                initialised.put(name, Node.union(before, stored));
                heap.noteChange();
            }
        } else {
            run.rules.escape(site, stored);
        }
    }

    private boolean isInitialising(FieldInfo field) {
        return field.is(ClassFile.ACC_FINAL)
                && run.entry.name.equals("<clinit>")
                && run.entry.owner.equals(field.owner());
    }

    Set<Node> readElements(Site site, Set<Node> arrays) {
        Set<Node> elements = new LinkedHashSet<>();
        for (Node array : arrays) {
            String component = Types.isArray(array.type()) ? Types.component(array.type()) : Names.OBJECT;
            elements.addAll(heap.narrow(heap.read(site, array, Heap.ELEMENTS), component));
        }
        return elements;
    }

    void writeElements(Site site, Set<Node> arrays, Set<Node> stored) {
        for (Node array : arrays) {
            run.rules.change(site, array, "an array of the state");
            run.rules.store(site, array, Heap.ELEMENTS, stored);
        }
    }
}
