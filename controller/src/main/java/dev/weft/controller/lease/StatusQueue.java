package dev.weft.controller.lease;

import dev.weft.loop.Loop;
import dev.weft.membership.Timing;
import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.membership.protocol.ClusterStatus.AbsentNode;
import dev.weft.membership.protocol.ClusterStatus.MemberInfo;
import dev.weft.membership.protocol.Encodings;
import dev.weft.membership.protocol.FromController;
import dev.weft.membership.protocol.ToController.Ask;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers the tools that ask for the status. Making one looks at every member and shard, so in a large cluster those that ask at about the same
 * time share one. Each is made after its question came.
 */
final class StatusQueue {
    private static final long GAP_NANOS_PER_MEMBER = 500_000;

    /** A tool waits twice this for the leader's answer. */
    private static final long LONGEST_GAP_NANOS = 250 * Timing.MILLI;

    private record Question(Session session, Ask ask) {}

    private final Loop loop;
    private final Supplier<ClusterStatus> statuses;
    private final List<Question> waiting = new ArrayList<>();
    private long nextAt;

    StatusQueue(Loop loop, Supplier<ClusterStatus> statuses) {
        this.loop = loop;
        this.statuses = statuses;
        nextAt = loop.nanoTime();
    }

    static boolean answers(Ask ask) {
        return ask.verb() == Ask.Verb.STATUS || ask.verb() == Ask.Verb.STATUS_OF_NODES;
    }

    void ask(Session session, Ask ask) {
        waiting.add(new Question(session, ask));
        long wait = nextAt - loop.nanoTime();
        if (waiting.size() == 1 && wait > 0) {
            loop.schedule(wait, this::answer);
        } else if (waiting.size() == 1) {
            answer();
        }
    }

    private void answer() {
        ClusterStatus status = statuses.get();
        Answers answers = new Answers(status);
        waiting.forEach(question -> question.session.send(answers.to(question.ask)));
        waiting.clear();
        nextAt = loop.nanoTime()
                + Math.min(GAP_NANOS_PER_MEMBER * status.members().size(), LONGEST_GAP_NANOS);
    }

    /** Every machine asks about its own nodes, and a whole status for each would cost the square of the cluster's size. */
    private static final class Answers {
        private final ClusterStatus status;
        private final Map<String, MemberInfo> nodes = new HashMap<>();
        private final Map<String, AbsentNode> absent = new HashMap<>();
        private @Nullable FromController whole;

        Answers(ClusterStatus status) {
            this.status = status;
            for (MemberInfo member : status.members()) {
                if (member.profile().isNode()) {
                    nodes.put(member.profile().name(), member);
                }
            }
            status.absentNodes().forEach(node -> absent.put(node.name(), node));
        }

        FromController to(Ask ask) {
            if (ask.verb() == Ask.Verb.STATUS_OF_NODES) {
                return new FromController.Answer(Encodings.bytes(status.about(named(ask, nodes), named(ask, absent))));
            }
            if (whole == null) {
                whole = new FromController.Answer(Encodings.bytes(status));
            }
            return whole;
        }

        private static <T> List<T> named(Ask ask, Map<String, T> byName) {
            return ask.subject()
                    .lines()
                    .filter(byName::containsKey)
                    .map(byName::get)
                    .toList();
        }
    }
}
