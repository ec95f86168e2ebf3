package dev.weft.membership.client;

import dev.weft.loop.Loop;
import dev.weft.membership.Timing;
import dev.weft.membership.protocol.FromController;
import dev.weft.membership.protocol.ToController.Ask;
import dev.weft.model.Address;
import dev.weft.net.Network;
import dev.weft.wire.In;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A tool's connections to the controllers. Each carries one request at a time. Every machine may ask about its nodes each second, and
 * a handshake costs a controller far more than that answer. So the connections of that question are kept for a moment.
 */
final class AdminLines {
    /** The longer one has been idle, the likelier it has died unnoticed. */
    private static final long KEPT_NANOS = 3_000 * Timing.MILLI;

    /** A connection that ends without an answer is a {@code Wait} with the reason. */
    record Reply(int controller, FromController message) {}

    private final Loop loop;
    private final Network network;
    private final List<Address> controllers;

    /** Open, and in no round. Guarded by the loop lock. */
    private final List<Line> kept = new ArrayList<>();

    AdminLines(Loop loop, Network network, List<Address> controllers) {
        this.loop = loop;
        this.network = network;
        this.controllers = controllers;
    }

    Round ask(List<Integer> indexes, Ask ask) {
        Round round = new Round(indexes.size(), ask.verb() == Ask.Verb.STATUS_OF_NODES);
        loop.execute(() -> indexes.forEach(index -> {
            Line line = kept.stream()
                    .filter(each -> round.keepsLines && each.controller == index && !each.awaitsAnswer)
                    .findAny()
                    .orElseGet(() -> new Line(index));
            line.ask(round, ask);
        }));
        return round;
    }

    /** One request to some controllers. */
    final class Round implements AutoCloseable {
        private final BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
        private final List<Line> lines = new ArrayList<>();
        private final boolean keepsLines;
        private int due;

        private Round(int due, boolean keepsLines) {
            this.due = due;
            this.keepsLines = keepsLines;
        }

        /** Null once all have replied, or the time is up. */
        @Nullable
        Reply next(long nanos) {
            try {
                return due-- > 0 ? replies.poll(nanos, TimeUnit.NANOSECONDS) : null;
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new AdminException("interrupted while waiting for the controllers");
            }
        }

        @Override
        public void close() {
            loop.execute(() -> lines.forEach(keepsLines ? Line::keep : Line::hangUp));
        }
    }

    private final class Line implements Network.Receiver {
        private final int controller;
        private final Network.Connection connection;
        private @Nullable Round round;
        private Loop.@Nullable Timer expiry;
        private boolean awaitsAnswer;
        private boolean isClosed;

        Line(int controller) {
            this.controller = controller;
            connection = network.connect(controllers.get(controller), this);
        }

        void ask(Round asker, Ask ask) {
            kept.remove(this);
            if (expiry != null) {
                expiry.cancel();
            }
            round = asker;
            asker.lines.add(this);
            awaitsAnswer = true;
            connection.send(ask);
        }

        void keep() {
            round = null;
            if (!isClosed) {
                kept.add(this);
                expiry = loop.schedule(KEPT_NANOS, this::hangUp);
            }
        }

        void hangUp() {
            isClosed = true;
            kept.remove(this);
            connection.close();
        }

        @Override
        public void received(In frame) {
            try {
                replied(FromController.read(frame));
            } catch (IllegalArgumentException e) {
                closed(String.valueOf(e.getMessage()));
            }
        }

        @Override
        public void closed(String reason) {
            hangUp();
            replied(new FromController.Wait(reason));
        }

        private void replied(FromController message) {
            if (round != null && awaitsAnswer) {
                round.replies.add(new Reply(controller, message));
            }
            awaitsAnswer = false;
        }
    }
}
