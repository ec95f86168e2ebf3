package dev.weft.survey;

import dev.weft.inspect.Query;
import dev.weft.inspect.Queued;
import dev.weft.model.ThreadId;
import dev.weft.survey.Survey.From;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Cycles of threads that each queue for a monitor which the next one holds.
 *
 * <p>Members answer at different moments, so one round of answers can show a cycle that never was. A second round
 * begins after the first has ended, and a cycle counts only if each thread is in the same stay in its queue, behind the
 * same holder. Queues are first come, first served, so that holder cannot have left and come back. All the edges then
 * held at once, between the rounds, and nothing but a death can remove one.
 */
public record Deadlocks(List<Deadlock> deadlocks, Coverage coverage) {
    /** One cycle, and the number of other threads that queue behind it. */
    public record Deadlock(List<Link> cycle, int blockedBehind) {}

    /** A thread, and the monitor that it queues for. */
    public record Link(
            String thread, @Nullable String name, String object, String member, String holder, long millis) {}

    public static Deadlocks of(Survey survey) throws InterruptedException {
        List<WaitsFor.Cycle> suspects = new WaitsFor(survey.askAll(new Query.Queues(), Queued::read)).cycles();
        List<From<Queued>> edges =
                suspects.stream().flatMap(cycle -> cycle.edges.stream()).toList();
        WaitsFor again =
                new WaitsFor(survey.ask(edges.stream().map(From::member).toList(), new Query.Queues(), Queued::read));
        Map<ThreadId, ThreadSummary> threads = ThreadSummary.of(
                survey, edges.stream().map(edge -> edge.row().thread()).toList());
        List<Deadlock> deadlocks = new ArrayList<>();
        for (WaitsFor.Cycle cycle : suspects) {
            List<Link> links = new ArrayList<>();
            for (From<Queued> edge : cycle.edges) {
                ThreadSummary thread = threads.get(edge.row().thread());
                if (thread != null && !thread.isDead()) {
                    links.add(link(survey, thread, edge));
                }
            }
            if (links.size() == cycle.edges.size() && again.confirms(cycle)) {
                Collections.rotate(links, -links.indexOf(Collections.min(links, Comparator.comparing(Link::thread))));
                deadlocks.add(new Deadlock(links, cycle.behind));
            }
        }
        deadlocks.sort(Comparator.comparing(deadlock -> deadlock.cycle.getFirst().thread));
        return new Deadlocks(deadlocks, survey.coverage());
    }

    private static Link link(Survey survey, ThreadSummary thread, From<Queued> edge) {
        Queued queued = edge.row();
        return new Link(
                thread.id(),
                thread.name(),
                queued.object(),
                survey.nameOf(edge.member()),
                queued.holder().toString(),
                queued.millis());
    }
}
