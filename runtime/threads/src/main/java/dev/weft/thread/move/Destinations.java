package dev.weft.thread.move;

import dev.weft.model.Ref;
import dev.weft.thread.api.Application;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.call.Operations;
import dev.weft.thread.lifecycle.Origin;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.transaction.Performer;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a shard's primary serves it, and which frames it can resume. So no waiter sets out for a node that is not ready, and a
 * frame whose method has been edited stays where it may still end. Each shard costs one question, and so does each place if the code differs. Used under the loop lock.
 */
final class Destinations {
    private static final Op CAN_RESUME = Op.onShard(46);

    /** A frame or a tail, with its object. */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    record Sample(Ref object, byte[] frame) {}

    /** One primary of one shard. */
    static final class Destination {
        final long member;

        private final int shard;
        private final int generation;
        private final Map<Long, Boolean> canResume = new HashMap<>();
        private final Map<Long, Sample> toAsk = new LinkedHashMap<>();
        private final List<Runnable> whenAnswered = new ArrayList<>();
        private boolean serves;
        private boolean isAsking;

        private Destination(int shard, int generation, long member) {
            this.shard = shard;
            this.generation = generation;
            this.member = member;
        }

        /** Whether it is known to serve the shard, and has answered all that {@link #accepts} has needed. */
        boolean isKnown() {
            return serves && toAsk.isEmpty();
        }
    }

    private final LocalMember local;
    private final Application app;
    private final Origin origin;
    private final Performer calls;
    private final Map<Integer, Destination> byShard = new HashMap<>();

    Destinations(LocalMember local, Application app, Origin origin, Performer calls) {
        this.local = local;
        this.app = app;
        this.origin = origin;
        this.calls = calls;
    }

    void register(Operations operations) {
        operations.onServedShard(CAN_RESUME, this::answer);
    }

    /** By the present view. */
    Destination of(int shard) {
        long primary = local.view().shards().primary(shard);
        int generation = local.view().shards().generation(shard);
        Destination known = byShard.get(shard);
        if (known == null || known.member != primary || known.generation != generation) {
            known = new Destination(shard, generation, primary);
            byShard.put(shard, known);
        }
        return known;
    }

    boolean hasSameCode(Destination destination) {
        return app.invoking().tails().canFinishOn(destination.member);
    }

    /** False too if that is not known yet. The next question then asks. */
    boolean accepts(Destination destination, Sample sample) {
        if (hasSameCode(destination)) {
            return true;
        }
        long place = app.invoking().moving().placeOf(sample.frame);
        Boolean answer = destination.canResume.get(place);
        if (answer == null) {
            destination.toAsk.putIfAbsent(place, sample);
        }
        return Boolean.TRUE.equals(answer);
    }

    /** The action runs once a question has been answered, or has failed. */
    void ask(Destination destination, Runnable then) {
        destination.whenAnswered.add(then);
        if (!destination.isAsking) {
            destination.isAsking = true;
            Map<Long, Sample> samples = new LinkedHashMap<>(destination.toAsk);
            origin.startInternal(asker -> ask(asker, destination, samples));
        }
    }

    private void ask(ThreadSegment asker, Destination destination, Map<Long, Sample> samples) {
        Out question = new Out();
        for (Sample sample : samples.values()) {
            sample.object.write(question);
            question.bytes(sample.frame);
        }
        Reply reply = null;
        try {
            Ref shard = Ref.of("", Integer.toString(destination.shard));
            reply = calls.perform(asker, CAN_RESUME, shard, question.toBytes());
        } finally {
            try (var _ = local.loop.lock()) {
                answered(destination, samples, reply);
            }
        }
    }

    private static void answered(Destination destination, Map<Long, Sample> samples, @Nullable Reply reply) {
        In answer = reply == null ? null : new In(reply.payload());
        if (answer != null && answer.varint() == destination.member) {
            destination.serves = true;
            for (Long place : samples.keySet()) {
                destination.canResume.put(place, answer.bool());
                destination.toAsk.remove(place);
            }
        }
        destination.isAsking = false;
        List<Runnable> actions = List.copyOf(destination.whenAnswered);
        destination.whenAnswered.clear();
        actions.forEach(Runnable::run);
    }

    /** Without the lock, since it loads classes. */
    private byte[] answer(byte[] question) {
        Out answer = new Out().varint(local.self);
        for (In in = new In(question); in.remaining() > 0; ) {
            answer.bool(app.invoking().moving().canResume(Ref.read(in), in.bytes()));
        }
        return answer.toBytes();
    }
}
