package dev.weft.controller.ratis;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The order in which a stalled leader asks its peers to take over. */
final class Successors {
    private static final Logger log = LoggerFactory.getLogger(Successors.class);

    private final AtomicInteger attempts = new AtomicInteger();

    /** Ratis's client throws StatusRuntimeException for a peer that is down. */
    interface Question<P> {
        boolean agrees(P peer) throws IOException;
    }

    /** A peer may agree and still not win, as when its own disk is stalled, so each attempt begins with another. */
    <P> boolean anyAgrees(Collection<P> peers, Question<P> question) {
        List<P> inTurn = new ArrayList<>(peers);
        Collections.rotate(inTurn, attempts.getAndIncrement());
        for (P peer : inTurn) {
            try {
                if (question.agrees(peer)) {
                    return true;
                }
            } catch (IOException | StatusRuntimeException e) {
                log.debug("{} cannot take over: {}", peer, e.toString());
            }
        }
        return false;
    }
}
