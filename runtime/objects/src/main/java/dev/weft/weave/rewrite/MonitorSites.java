package dev.weft.weave.rewrite;

import dev.weft.objects.hooks.MonitorHooks;
import dev.weft.values.bytecode.Listing;
import dev.weft.values.bytecode.Operands;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Weaves one method's {@code synchronized} blocks, and the method itself if it is {@code synchronized}.
 *
 * <p>The JIT compiles a method only if it can pair its monitor instructions, so they stay and their operand is swapped:
 * for a shared object, {@link MonitorHooks#enter} gives a fresh object that nobody contends for. The compiler's handler around
 * a block covers its own {@code monitorexit}, and would loop if a hook threw there. So that range is cut short at the
 * instruction, and {@link MonitorHooks#exited} comes after it, still within every outer range.
 *
 * <p>Where the lock is known to be shared, the instructions go altogether: a thread that parks with a JVM monitor takes
 * the JVM's slow path back, one frame at a time.
 */
final class MonitorSites {
    private final WovenMethod site;
    private final Listing listing;
    private final CodeBuilder code;

    /** The locals that hold swapped operands, and for each whether it may ever hold a plain object. */
    private final Map<Integer, Boolean> swapped = new HashMap<>();

    /** For each woven {@code monitorexit}, the range that ends with it, if any. */
    private final Map<Integer, Optional<Cut>> exits = new HashMap<>();

    private final boolean wraps;
    private final int holdSlot;
    private final Label start;
    private final Label done;
    private boolean returns;

    private record Cut(ExceptionCatch range, Label end) {}

    MonitorSites(WovenMethod site) {
        this.site = site;
        this.listing = site.listing;
        this.code = site.code;
        this.wraps = locksShareable(site.owner, site.method);
        this.holdSlot = wraps ? site.newLocal(TypeKind.REFERENCE) : -1;
        this.start = code.newLabel();
        this.done = code.newLabel();
        for (int i = 0; i < listing.size(); i++) {
            if (listing.opensBlock(i)) {
                Operands.Value lock = site.operands.input(listing.next(i), 0);
                swapped.merge(slotAt(listing.next(i)), mayBePlain(lock.type), Boolean::logicalOr);
            } else if (listing.is(i, Opcode.MONITOREXIT)
                    && listing.at(listing.previous(i)) instanceof LoadInstruction load
                    && swapped.containsKey(load.slot())) {
                exits.put(i, rangeEndingWith(i).map(range -> new Cut(range, code.newLabel())));
            }
        }
    }

    static boolean locksShareable(WovenClass owner, MethodModel method) {
        int flags = method.flags().flagsMask() & (ClassFile.ACC_SYNCHRONIZED | ClassFile.ACC_STATIC);
        return owner.shareable && flags == ClassFile.ACC_SYNCHRONIZED;
    }

    private boolean mayBePlain(@Nullable ClassDesc type) {
        return !site.owner.hierarchy.isAlwaysShared(type);
    }

    private int slotAt(int index) {
        return listing.at(index) instanceof LoadInstruction load
                ? load.slot()
                : ((StoreInstruction) listing.elements.get(index)).slot();
    }

    /** For a block's monitor instruction, which follows the use of its local. */
    private boolean needsJvmLock(int index) {
        return swapped.getOrDefault(slotAt(listing.previous(index)), true);
    }

    private Optional<ExceptionCatch> rangeEndingWith(int exit) {
        return listing.catches.stream()
                .filter(range -> listing.covers(range, exit))
                .findFirst()
                .filter(range -> range.catchType().isEmpty() && !listing.covers(range, listing.next(exit)));
    }

    void begin() {
        if (wraps) {
            code.aload(0);
            site.hook("enter");
            if (mayBePlain(site.owner.desc)) {
                code.dup().astore(holdSlot).monitorenter();
            } else {
                code.astore(holdSlot);
            }
            code.labelBinding(start);
        } else if (site.is(ClassFile.ACC_SYNCHRONIZED)) {
            countPlainMonitors(1);
        }
    }

    private void countPlainMonitors(int change) {
        code.loadConstant(change);
        site.hook("countPlainMonitors");
    }

    /** Writes the element if it is this class's to write, and returns whether it was. */
    boolean weave(int index) {
        CodeElement element = listing.elements.get(index);
        if (listing.opensBlock(index)) {
            site.hook("enter");
        } else if (listing.is(index, Opcode.MONITORENTER)
                && !listing.opensBlock(listing.previous(listing.previous(index)))) {
            code.dup();
            site.hook("requireUnshared");
        } else if (listing.is(index, Opcode.MONITORENTER) && !needsJvmLock(index)) {
            site.hook("requireLock");
            return true;
        } else if (exits.containsKey(index)) {
            exit(index, exits.get(index).orElse(null));
            return true;
        } else if (element instanceof ExceptionCatch range) {
            code.exceptionCatch(range.tryStart(), endOf(range), range.handler(), range.catchType());
            return true;
        } else if (element instanceof ReturnInstruction && wraps) {
            returns = true;
            code.goto_(done);
            return true;
        } else if (element instanceof ReturnInstruction && site.is(ClassFile.ACC_SYNCHRONIZED)) {
            if (site.is(ClassFile.ACC_STATIC) || !site.operands.thisIsFixed) {
                site.hook("checkpoint");
            } else {
                code.aload(0);
                site.hook("releasing");
            }
            countPlainMonitors(-1);
        }
        return false;
    }

    private Label endOf(ExceptionCatch range) {
        for (Optional<Cut> exit : exits.values()) {
            if (exit.isPresent() && isSame(exit.get().range(), range)) {
                return exit.get().end();
            }
        }
        return range.tryEnd();
    }

    private static boolean isSame(ExceptionCatch one, ExceptionCatch other) {
        return one.tryStart() == other.tryStart() && one.tryEnd() == other.tryEnd() && one.handler() == other.handler();
    }

    private void exit(int index, @Nullable Cut cut) {
        boolean normal = cut != null && listing.position(cut.range().handler()) > index;
        exit(normal, needsJvmLock(index), cut == null ? code.newLabel() : cut.end());
    }

    private void exit(boolean normal, boolean jvmLock, Label rangeEnd) {
        if (normal) {
            code.dup();
            site.hook("releasing");
        }
        if (jvmLock) {
            code.dup().monitorexit();
        }
        code.labelBinding(rangeEnd);
        site.hook(normal ? "exited" : "exitedAbruptly");
    }

    void end() {
        if (!wraps) {
            return;
        }
        Label end = code.newLabel();
        if (returns) {
            code.labelBinding(done).aload(holdSlot);
            exit(true, mayBePlain(site.owner.desc), end);
            code.return_(TypeKind.from(site.method.methodTypeSymbol().returnType()));
        } else {
            code.labelBinding(end);
        }
        Label handler = code.newBoundLabel();
        code.aload(holdSlot);
        exit(false, mayBePlain(site.owner.desc), code.newLabel());
        code.athrow().exceptionCatchAll(start, end, handler);
    }
}
