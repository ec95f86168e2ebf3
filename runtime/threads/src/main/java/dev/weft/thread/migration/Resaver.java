package dev.weft.thread.migration;

import dev.weft.RefusedError;
import dev.weft.loop.log.LoopLog;
import dev.weft.model.Ref;
import dev.weft.thread.api.StateUpgrader;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.state.ThreadSegment;
import org.slf4j.Logger;

/** Tries one object at a time, on a thread of the migration's. It is then saved anew, skipped, or postponed. */
final class Resaver {
    private static final Logger LOG = LoopLog.of(Resaver.class);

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
            older = local.serves(pass.shard) ? states.read(pass.shard, ref) : null;
        }
        if (older == null) {
            return true;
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
        segment.setLoading(null, true);
        try {
            return upgrader.upgrade(ref, older, mayDropFields);
        } finally {
            segment.setLoading(null, false);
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
}
