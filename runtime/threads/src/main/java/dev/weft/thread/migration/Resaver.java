package dev.weft.thread.migration;

import dev.weft.RefusedError;
import dev.weft.loop.log.LoopLog;
import dev.weft.model.Ref;
import dev.weft.thread.api.StateUpgrader;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.state.ThreadSegment;
import org.slf4j.Logger;

/** Tries one object at a time, on a thread of the migration's. It is then saved anew, skipped, or postponed. */
final class Resaver {
    private static final Logger LOG = LoopLog.of(Resaver.class);

    /** A key that takes longer to answer probably has its monitor held, and the other objects must not wait for that. */
    private static final long CALL_LIMIT_NANOS = 500 * Limits.MILLI;

    private final LocalMember local;
    private final StateUpgrader upgrader;
    private final OlderStates states;

    private long migrated;
    private volatile boolean mayDropFields;

    Resaver(LocalMember local, StateUpgrader upgrader, OlderStates states) {
        this.local = local;
        this.upgrader = upgrader;
        this.states = states;
    }

    /** Under the lock. */
    long migrated() {
        return migrated;
    }

    void allowDroppingFields() {
        mayDropFields = true;
    }

    /** Call without the lock. */
    void resave(ThreadSegment segment, ShardPass pass, Ref ref) {
        boolean isSettled = false;
        try {
            isSettled = settle(segment, pass, ref);
        } finally {
            if (!isSettled) {
                try (var _ = local.loop.lock()) {
                    pass.postpone(ref);
                }
            }
        }
    }

    private boolean settle(ThreadSegment segment, ShardPass pass, Ref ref) {
        byte[] older;
        try (var _ = local.loop.lock()) {
            if (!local.serves(pass.shard) || !states.has(pass.shard, ref)) {
                return true;
            }
            older = states.read(pass.shard, ref);
        }
        if (older == null) {
            return false;
        }
        try {
            byte[] upgraded = upgrade(segment, ref, older);
            // What its keys have answered may be in the new state.
            segment.await(() -> segment.upcalls.allSaved(segment));
            try (var _ = local.loop.lock()) {
                boolean isReplaced = states.replace(pass.shard, ref, older, upgraded);
                migrated += isReplaced ? 1 : 0;
                return isReplaced;
            }
        } catch (RefusedError refusal) {
            segment.checkAlive();
            skip(pass, ref, String.valueOf(refusal.getMessage()));
            return true;
        }
    }

    private byte[] upgrade(ThreadSegment segment, Ref ref, byte[] older) {
        CallWatch watch = new CallWatch(segment, ref);
        segment.setLoading(null, true);
        try {
            return upgrader.upgrade(ref, older, mayDropFields, watch::calling);
        } finally {
            segment.setLoading(null, false);
            watch.isOver = true;
        }
    }

    private void skip(ShardPass pass, Ref ref, String reason) {
        try (var _ = local.loop.lock()) {
            if (pass.skip(ref, reason)) {
                LOG.warn("{} stays in its old format: {}", plain(ref.toString()), plain(reason));
            }
        }
    }

    /** Keys are users' text, which must not pass for lines of the log. */
    private static String plain(String text) {
        return text.replaceAll("\\p{Cntrl}", "?");
    }

    /** Fails the thread if one of its calls lasts too long. */
    private final class CallWatch {
        private final ThreadSegment segment;
        private final Ref ref;
        private long calls;
        private volatile boolean isOver;

        CallWatch(ThreadSegment segment, Ref ref) {
            this.segment = segment;
            this.ref = ref;
        }

        void calling() {
            try (var _ = local.loop.lock()) {
                if (calls++ == 0) {
                    look(0);
                }
            }
        }

        private void look(long callsBefore) {
            if (isOver) {
                return;
            }
            Thread thread = segment.thread();
            if (calls == callsBefore && thread != null && thread.getState() == Thread.State.WAITING) {
                String reason = "the migration of " + plain(ref.toString()) + " waits for one of its keys";
                LOG.info("It will be tried again later, since {}", reason);
                segment.kill(reason);
            } else {
                long callsNow = calls;
                local.loop.schedule(CALL_LIMIT_NANOS, () -> look(callsNow));
            }
        }
    }
}
