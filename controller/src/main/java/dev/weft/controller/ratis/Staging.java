package dev.weft.controller.ratis;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.RaftServer;

/**
 * Has a leader look whether its new voter still answers. Ratis does so by itself only when that voter answers, or when
 * nothing has been committed for 500 ms. Under steady load a change to a dead Raft instance would never end, and would
 * keep out every later one.
 *
 * <p>Ratis has no public way to ask. This queues the event that an answer would, which is harmless at any time.
 */
final class Staging {
    private static final Field ROLE = field("RaftServerImpl", "role");
    private static final Field LEADER = field("RoleInfo", "leaderState");
    private static final Field QUEUE = field("LeaderStateImpl", "eventQueue");
    private static final Field EVENT = field("LeaderStateImpl", "checkStagingEvent");
    private static final Method SUBMIT = submit();

    private Staging() {}

    /** Throws a LinkageError if this version of Ratis lacks one of the members above, so that no controller starts on it. */
    static void requireSupport() {
        if (LEADER.getType() != AtomicReference.class) {
            throw unfit(new NoSuchFieldException(LEADER.toString()));
        }
    }

    /** Does nothing unless the member leads. */
    static void check(RaftServer.Division member) {
        try {
            Object leader = ((AtomicReference<?>) LEADER.get(ROLE.get(member))).get();
            if (leader != null) {
                SUBMIT.invoke(QUEUE.get(leader), EVENT.get(leader));
            }
        } catch (ReflectiveOperationException e) {
            throw unfit(e);
        }
    }

    private static Field field(String type, String name) {
        try {
            Field field = Class.forName("org.apache.ratis.server.impl." + type).getDeclaredField(name);
            field.setAccessible(true);
            return field;
        } catch (ReflectiveOperationException e) {
            throw unfit(e);
        }
    }

    private static Method submit() {
        try {
            Method method = QUEUE.getType().getDeclaredMethod("submit", EVENT.getType());
            method.setAccessible(true);
            return method;
        } catch (ReflectiveOperationException e) {
            throw unfit(e);
        }
    }

    private static LinkageError unfit(ReflectiveOperationException cause) {
        return new LinkageError("this version of Ratis stages a change of voters in another way", cause);
    }
}
