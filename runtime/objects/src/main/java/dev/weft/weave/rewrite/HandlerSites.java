package dev.weft.weave.rewrite;

import dev.weft.weave.code.Names;
import java.io.IOException;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Gives an instruction a handler, ahead of the method's own, where what the JVM throws may hide the true cause. A dead
 * thread that blocks in the JDK is woken by an interrupt, and must get its failure. A shared class that was refused once
 * gives NoClassDefFoundError from then on, and must give its refusal.
 */
final class HandlerSites {
    private static final Set<String> ACQUIRING = Names.words("""
            acquire tryAcquire lockInterruptibly tryLock readLockInterruptibly writeLockInterruptibly tryReadLock
            tryWriteLock awaitAdvanceInterruptibly pollFirst pollLast offerFirst offerLast tryTransfer""");

    private static final Pattern OUTSIDE =
            Pattern.compile("java/(io|net|nio/channels|nio/file)/.*|javax/net/.*|java/lang/Process");
    private static final Pattern WAITING = Pattern.compile(
            "(read|transfer|accept|connect|receive|send|select|waitFor|force|copy|startHandshake|getResponseCode).*");

    private static final Pattern IN_CHANNEL = Pattern.compile(
            "java/nio/(channels/[\\w$]*Channel|file/Files)[.].*|java/io/(OutputStream|Writer|BufferedWriter)[.](write|flush)");

    private record Guard(Label start, Label end, Label handler, Runnable hook) {}

    private final WovenMethod site;
    private final Map<Integer, Guard> guards = new HashMap<>();

    /** Comes before the method's own handlers are written. */
    HandlerSites(WovenMethod site) {
        this.site = site;
        for (int i = 0; i < site.listing.size(); i++) {
            ClassEntry type = initialisedBy(site.listing.at(i));
            if (site.listing.at(i) instanceof InvokeInstruction call && isInterruptible(call)) {
                guard(i, InterruptedException.class, () -> site.hook("waitInterrupted"));
            } else if (waitsForOutside(i)) {
                guard(i, IOException.class, () -> {
                    site.hook("leftChannel");
                    site.hook("woke");
                });
            } else if (mayUseAChannel(i)) {
                guard(i, IOException.class, () -> site.hook("leftChannel"));
            } else if (type != null && isAnotherSharedClass(type)) {
                guard(i, NoClassDefFoundError.class, () -> Names.hook(site.code.ldc(type), "unusable"));
            }
        }
    }

    private void guard(int index, Class<? extends Throwable> caught, Runnable hook) {
        Guard guard = new Guard(site.code.newLabel(), site.code.newLabel(), site.code.newLabel(), hook);
        site.code.exceptionCatch(guard.start, guard.end, guard.handler, Names.desc(caught));
        guards.put(index, guard);
    }

    private static @Nullable ClassEntry initialisedBy(@Nullable CodeElement element) {
        return switch (element) {
            case InvokeInstruction call when call.opcode() == Opcode.INVOKESTATIC -> call.owner();
            case FieldInstruction access
            when access.opcode() == Opcode.GETSTATIC || access.opcode() == Opcode.PUTSTATIC -> access.owner();
            case NewObjectInstruction made -> made.className();
            case null, default -> null;
        };
    }

    private boolean isAnotherSharedClass(ClassEntry type) {
        String name = type.asInternalName();
        return !name.equals(site.owner.info.name()) && site.owner.hierarchy.isShared(name);
    }

    private boolean isInterruptible(InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        String name = call.name().stringValue();
        if (CallSites.blocks(owner, name)) {
            return true;
        }
        return switch (name) {
            case "sleep", "join" ->
                owner.equals("dev/weft/LogicalThread") || site.owner.hierarchy.isSubtype(owner, "java/lang/Thread");
            case "waitFor" -> owner.equals("java/lang/Process");
            default -> ACQUIRING.contains(name) && owner.startsWith("java/util/concurrent/");
        };
    }

    /**
     * A thread that has lost its lease meanwhile fails as if the call had thrown. The next poll would do for safety, but it
     * may lie in a {@code finally} block.
     */
    private boolean waitsForOutside(int index) {
        return site.listing.at(index) instanceof InvokeInstruction call
                && WAITING.matcher(call.name().stringValue()).matches()
                && OUTSIDE.matcher(call.owner().asInternalName()).matches();
    }

    /** The other calls that may block in one. A constructor can have no handler before it has called its superclass's. */
    private boolean mayUseAChannel(int index) {
        return site.listing.at(index) instanceof InvokeInstruction call
                && !site.isNamed(Names.CONSTRUCTOR)
                && !call.name().equalsString(Names.CONSTRUCTOR)
                && call.owner().asInternalName().startsWith("java/")
                && IN_CHANNEL
                        .matcher(call.owner().asInternalName() + "."
                                + call.name().stringValue())
                        .matches();
    }

    void before(int index) {
        Guard guard = guards.get(index);
        if (guard != null) {
            site.code.labelBinding(guard.start);
        }
    }

    /** The handler lies in line, so that it is within all of the method's own ranges that the call is in. */
    void after(int index) {
        Guard guard = guards.get(index);
        if (guard != null) {
            Label done = site.code.newLabel();
            site.code.labelBinding(guard.end).goto_(done).labelBinding(guard.handler);
            guard.hook.run();
            site.code.athrow().labelBinding(done);
        }
        if (waitsForOutside(index) || mayUseAChannel(index)) {
            site.hook("leftChannel");
        }
        if (waitsForOutside(index)) {
            site.hook("pollLease");
        }
    }
}
