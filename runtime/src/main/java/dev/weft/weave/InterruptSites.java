package dev.weft.weave;

import java.lang.classfile.Label;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * A dead thread that blocks in the JDK is woken by an interrupt. So each call that can end in InterruptedException gets a
 * handler, ahead of the method's own, that throws the thread's failure instead if it has one.
 */
final class InterruptSites {
    private static final Set<String> ACQUIRING = Names.words("""
            acquire tryAcquire lockInterruptibly tryLock readLockInterruptibly writeLockInterruptibly tryReadLock
            tryWriteLock awaitAdvanceInterruptibly pollFirst pollLast offerFirst offerLast tryTransfer""");

    private record Guard(Label start, Label end, Label handler) {}

    private final MethodWeaver site;
    private final Map<Integer, Guard> guards = new HashMap<>();

    /** Comes before the method's own handlers are written. */
    InterruptSites(MethodWeaver site) {
        this.site = site;
        for (int i = 0; i < site.listing.size(); i++) {
            if (site.listing.at(i) instanceof InvokeInstruction call && isInterruptible(call)) {
                Guard guard = new Guard(site.code.newLabel(), site.code.newLabel(), site.code.newLabel());
                site.code.exceptionCatch(guard.start, guard.end, guard.handler, Names.desc(InterruptedException.class));
                guards.put(i, guard);
            }
        }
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
            site.hook("woke");
            site.code.athrow().labelBinding(done);
        }
    }
}
