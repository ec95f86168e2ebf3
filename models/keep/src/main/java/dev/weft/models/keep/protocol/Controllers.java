package dev.weft.models.keep.protocol;

import dev.weft.models.keep.data.Entry;
import dev.weft.models.keep.data.View;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Membership and placement, as the product's {@code Placer} and {@code Planner}, with chance in place of their choices. */
public final class Controllers {
    static final int COPIES = 3;

    final List<View> views = new ArrayList<>();
    private final World world;

    Controllers(World world) {
        this.world = world;
        List<Entry> entries = new ArrayList<>();
        for (int shard = 0; shard < world.shards; shard++) {
            int way = world.chance(.5) ? 1 : -1;
            Entry entry = new Entry();
            entry.voters = Stream.of(shard, shard + way, shard + 2 * way)
                    .map(at -> Math.floorMod(at, world.nodes))
                    .toList();
            entries.add(entry);
        }
        views.add(new View(0, 0, new int[world.nodes + 1], entries));
    }

    void join(int member) {
        evict(member);
        setMember(member, views.size());
    }

    /** The process, if there is one, runs on until it hears. */
    public void evict(int member) {
        if (world.view().isLive(member)) {
            setMember(member, 0);
        }
    }

    private void setMember(int member, int incarnation) {
        View view = world.view();
        int[] members = view.members().clone();
        members[member] = incarnation;
        List<Entry> entries = view.entries().stream().map(Entry::copy).toList();
        for (Entry entry : entries) {
            if (entry.primary == member || entry.giver == member) {
                breakOff(entry);
            } else if (entry.involves(member)) {
                setTarget(entry, List.of());
            }
        }
        world.clearing.forget(member);
        views.add(new View(views.size(), incarnation == 0 ? views.size() : view.fence(), members, entries));
    }

    /** Publishes a view in which one shard has changed. */
    void edit(int shard, Consumer<Entry> change) {
        View view = world.view();
        Entry entry = view.entry(shard).copy();
        change.accept(entry);
        List<Entry> entries = new ArrayList<>(view.entries());
        entries.set(shard, entry);
        views.add(new View(views.size(), Math.max(view.fence(), entry.fence), view.members(), entries));
    }

    private void setTarget(Entry entry, List<Integer> target) {
        entry.target = target;
        entry.revision = views.size();
    }

    private void lead(Entry entry, int primary) {
        setTarget(entry, List.of());
        entry.term++;
        entry.primary = primary;
        entry.giver = Entry.NONE;
    }

    private void breakOff(Entry entry) {
        lead(entry, Entry.NONE);
        entry.fence = views.size();
        entry.closed = true;
    }

    /** Ends the service although the primary may live, as when a hand-over is stuck. */
    public void breakOff(int shard) {
        edit(shard, this::breakOff);
    }

    /** A primary's report counts only for the revision that it names. */
    private void reported(int shard, Entry seen, Consumer<Entry> change) {
        if (seen.revision == world.view().entry(shard).revision) {
            edit(shard, change);
        }
    }

    /** This begins a term, but is no fence. */
    void betterCopy(int shard, Entry seen, int node) {
        reported(shard, seen, entry -> lead(entry, node));
    }

    void quorumEmpty(int shard, Entry seen) {
        reported(shard, seen, entry -> afterLoss(shard, entry));
    }

    void started(int shard, Entry seen) {
        if (world.clearing.allHaveReported(seen.fence)) {
            reported(shard, seen, entry -> {
                entry.revision = views.size();
                entry.settled = entry.term;
                entry.giver = Entry.NONE;
                entry.doubted = false;
            });
        }
    }

    void moveReady(int shard, Entry seen) {
        reported(shard, seen, entry -> {
            entry.voters = entry.target;
            setTarget(entry, List.of());
            world.count("changes of voters");
        });
    }

    private void afterLoss(int shard, Entry entry) {
        breakOff(entry);
        entry.salvagedBefore = entry.term;
        entry.doubted = true;
        entry.lostAt = entry.fence;
        world.judge.salvaged.set(shard);
    }

    public void plan() {
        for (int shard = 0; shard < world.shards; shard++) {
            Entry now = world.view().entry(shard);
            List<Integer> live = live(now.voters);
            if (now.primary == Entry.NONE) {
                if (live.size() >= now.voters.size() - 1) {
                    edit(shard, entry -> lead(entry, world.pick(live)));
                }
            } else if (now.giver != Entry.NONE) {
                if (world.chance(.02)) {
                    breakOff(shard);
                }
            } else if (now.target.isEmpty() && world.chance(.1)) {
                repair(shard, now, live);
            }
        }
    }

    /** Rule 10: no change leaves the voters in one zone. */
    private void repair(int shard, Entry now, List<Integer> live) {
        if (world.zonesOf(live) < 2) {
            add(shard, live);
        } else if (now.isSettled() && live.size() < now.voters.size()) {
            edit(shard, entry -> setTarget(entry, live));
        } else if (now.isSettled() && live.size() < COPIES) {
            add(shard, live);
        } else if (now.isSettled() && world.zonesOf(live) < COPIES && (world.calm || world.chance(.05))) {
            replace(shard, now, world.pick(live));
        }
    }

    private void add(int shard, List<Integer> kept) {
        List<Integer> target = withNewcomer(shard, kept);
        if (target.size() > kept.size()) {
            edit(shard, entry -> setTarget(entry, target));
        }
    }

    /** A calm cluster spreads each log over three zones. Otherwise two copies may share one, as just after zones are given. */
    private void replace(int shard, Entry now, int voter) {
        List<Integer> target = withNewcomer(
                shard, now.voters.stream().filter(node -> node != voter).toList());
        if (voter != now.primary && target.size() == COPIES && (!world.calm || world.zonesOf(target) == COPIES)) {
            edit(shard, entry -> setTarget(entry, target));
        }
    }

    private List<Integer> withNewcomer(int shard, List<Integer> kept) {
        List<List<Integer>> choices = IntStream.range(0, world.nodes)
                .filter(node -> world.view().isLive(node)
                        && !world.view().entry(shard).voters.contains(node))
                .mapToObj(node -> Stream.concat(kept.stream(), Stream.of(node)).toList())
                .filter(voters -> world.zonesOf(voters) >= 2)
                .toList();
        return choices.isEmpty() ? kept : world.pick(choices);
    }

    /** One move of a drain or of rebalancing. Placement does not know that a shard is closed, and moves it all the same. */
    public void rebalance(int shard) {
        Entry now = world.view().entry(shard);
        int voter = world.pick(now.voters);
        if (!now.isSettled()
                || !now.target.isEmpty()
                || voter == now.primary
                || !live(now.voters).equals(now.voters)) {
            return;
        }
        if (world.chance(.4)) {
            replace(shard, now, voter);
        } else {
            edit(shard, entry -> {
                lead(entry, voter);
                entry.giver = now.primary;
            });
        }
    }

    /** The operator's command. It leaves alone a shard whose own log is sound, and which is only closed. */
    public void acceptDataLoss() {
        world.allShards().forEach(shard -> {
            Entry now = world.view().entry(shard);
            List<Integer> live = live(now.voters);
            boolean canSave = world.zonesOf(live) >= 2;
            List<Integer> kept = live.isEmpty()
                    ? live(IntStream.range(0, world.nodes).boxed().toList()).stream()
                            .limit(1)
                            .toList()
                    : live;
            List<Integer> voters = canSave ? live : withNewcomer(shard, kept);
            if (!(now.isSettled() && canSave) && now.giver == Entry.NONE && world.zonesOf(voters) >= 2) {
                edit(shard, entry -> {
                    afterLoss(shard, entry);
                    entry.voters = voters;
                    entry.settled = 0;
                });
                world.count("logs salvaged");
            }
        });
    }

    private List<Integer> live(List<Integer> nodes) {
        return nodes.stream().filter(world.view()::isLive).toList();
    }
}
