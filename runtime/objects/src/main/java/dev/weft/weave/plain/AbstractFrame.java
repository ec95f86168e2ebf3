package dev.weft.weave.plain;

import java.lang.classfile.ClassFile;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The locals and the stack before one instruction, over all the paths that lead there. A long or a double takes two slots. */
final class AbstractFrame {
    private static final Slot EMPTY = new Slot(Set.of(), false);

    /** @param isBeingMade whether it is sure to be {@code this} in a constructor */
    private record Slot(Set<Node> nodes, boolean isBeingMade) {}

    private final List<Slot> locals;
    private final List<Slot> stack;

    /** The fewest blocks on the shared object that the method is in, on any path. */
    int monitors;

    /** Whether it may have taken that monitor since the method began. */
    boolean hasHeld;

    private AbstractFrame(List<Slot> locals, List<Slot> stack) {
        this.locals = new ArrayList<>(locals);
        this.stack = new ArrayList<>(stack);
    }

    static AbstractFrame entering(Method method, List<Set<Node>> operands) {
        AbstractFrame frame = new AbstractFrame(List.of(), List.of());
        int next = 0;
        if (!method.is(ClassFile.ACC_STATIC)) {
            frame.locals.add(new Slot(operands.get(next++), method.isConstructor()));
        }
        for (ClassDesc parameter : method.type.parameterList()) {
            frame.locals.add(new Slot(operands.get(next++), false));
            if (TypeKind.from(parameter).slotSize() == 2) {
                frame.locals.add(EMPTY);
            }
        }
        return frame;
    }

    AbstractFrame copy() {
        AbstractFrame copy = new AbstractFrame(locals, stack);
        copy.monitors = monitors;
        copy.hasHeld = hasHeld;
        return copy;
    }

    AbstractFrame catching(Set<Node> thrown) {
        AbstractFrame handler = copy();
        handler.stack.clear();
        handler.push(thrown);
        return handler;
    }

    /** Adds another path. True if that has changed anything. */
    boolean merge(AbstractFrame other) {
        boolean changed = other.monitors < monitors || (other.hasHeld && !hasHeld);
        monitors = Math.min(monitors, other.monitors);
        hasHeld |= other.hasHeld;
        changed |= merge(locals, other.locals);
        changed |= merge(stack, other.stack);
        return changed;
    }

    /** A local that only one path has set is not read afterwards. */
    private static boolean merge(List<Slot> into, List<Slot> from) {
        boolean changed = false;
        for (int i = 0; i < Math.min(into.size(), from.size()); i++) {
            Slot known = into.get(i);
            Slot other = from.get(i);
            Set<Node> both = Node.union(known.nodes, other.nodes);
            if (both != known.nodes || (known.isBeingMade && !other.isBeingMade)) {
                into.set(i, new Slot(both, known.isBeingMade && other.isBeingMade));
                changed = true;
            }
        }
        return changed;
    }

    void push(Set<Node> nodes) {
        stack.add(new Slot(nodes, false));
    }

    void push(Set<Node> nodes, TypeKind kind) {
        for (int i = 0; i < kind.slotSize(); i++) {
            push(nodes);
        }
    }

    Set<Node> pop() {
        return stack.removeLast().nodes;
    }

    Set<Node> pop(TypeKind kind) {
        Set<Node> nodes = Set.of();
        for (int i = 0; i < kind.slotSize(); i++) {
            nodes = pop();
        }
        return nodes;
    }

    boolean topIsBeingMade() {
        return stack.getLast().isBeingMade;
    }

    void load(int local, TypeKind kind) {
        for (int i = 0; i < kind.slotSize(); i++) {
            stack.add(locals.get(local));
        }
    }

    void store(int local, TypeKind kind) {
        while (locals.size() < local + kind.slotSize()) {
            locals.add(EMPTY);
        }
        for (int i = 0; i < kind.slotSize(); i++) {
            locals.set(local, stack.removeLast());
        }
    }

    void shuffle(Opcode opcode) {
        switch (opcode) {
            case POP -> pop();
            case POP2 -> pop(TypeKind.LONG);
            case DUP -> duplicate(1, 0);
            case DUP_X1 -> duplicate(1, 1);
            case DUP_X2 -> duplicate(1, 2);
            case DUP2 -> duplicate(2, 0);
            case DUP2_X1 -> duplicate(2, 1);
            case DUP2_X2 -> duplicate(2, 2);
            default -> stack.add(stack.remove(stack.size() - 2));
        }
    }

    private void duplicate(int count, int beneath) {
        int top = stack.size();
        stack.addAll(top - count - beneath, List.copyOf(stack.subList(top - count, top)));
    }
}
