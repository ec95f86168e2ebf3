package dev.weft.models.keep.protocol;

import dev.weft.models.keep.data.Entry;
import dev.weft.models.keep.data.Key;
import dev.weft.models.keep.data.LogRecord;
import dev.weft.models.keep.data.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs the heads that are on one member: carrying (rule 1), and the waits before the outside or a client sees them (rule 3). */
public final class Threads {
    private final Member member;
    private final World world;
    private final List<Head> heads = new ArrayList<>();
    private final List<Head> saving = new ArrayList<>();
    private final List<Head> waiters = new ArrayList<>();

    Threads(Member member) {
        this.member = member;
        world = member.world;
    }

    int count() {
        return heads.size() + saving.size() + waiters.size();
    }

    /** Starts a thread, unless enough are running. */
    public void offer() {
        if (heads.size() < 3) {
            heads.add(Programs.any(world));
        }
    }

    List<Key> objectsInUse(int shard) {
        return waiters.stream()
                .map(head -> Objects.requireNonNull(head.waitsIn))
                .filter(key -> key.shard() == shard)
                .toList();
    }

    void failIn(Borrowed object) {
        waiters.removeIf(head -> object.key.equals(head.waitsIn));
        heads.removeIf(head -> head.leaving == object);
    }

    void step() {
        if (!waiters.isEmpty() && world.chance(world.calm ? .05 : .01)) {
            Head woken = waiters.remove(world.random.nextInt(waiters.size()));
            Head.Visit visit = new Head.Visit(Objects.requireNonNull(woken.waitsIn), Write.Kind.PLAIN, null);
            woken.waitsIn = null;
            woken.steps.addFirst(visit);
            visit(woken, visit);
        } else if (!heads.isEmpty() && !(member.isClient() && member.delays.holds(Delays.Activity.REPORTS))) {
            run(heads.remove(world.random.nextInt(heads.size())));
        }
    }

    private void run(Head head) {
        if (!hasLeftLoan(head)) {
            heads.add(head);
            return;
        }
        head.set.removeIf(record -> !member.pool.isOpen(record));
        Head.Step next = head.steps.peek();
        if (next instanceof Head.Relay) {
            relay(head);
        } else if (next instanceof Head.Detach) {
            head.steps.removeFirst();
            head.set.clear();
            head.past.clear();
            heads.add(head);
        } else if (next == null
                || (member.isClient() && !head.set.isEmpty() && world.has(Flaw.CLIENT_TAKES_RECORDS))
                || world.chance(.03)) {
            expose(head);
        } else if (next instanceof Head.Visit visit) {
            if (!head.set.isEmpty() && world.chance(.03)) {
                heads.add(Programs.interruptFrom(head, world));
            }
            visit(head, visit);
        } else if (head.set.isEmpty() || world.has(Flaw.CLIENT_TAKES_RECORDS)) {
            head.steps.removeFirst();
            move(head, world.client());
        } else {
            expose(head);
        }
    }

    private boolean hasLeftLoan(Head head) {
        Borrowed object = head.leaving;
        if (object != null && (object.isStamped(head.awaitedWrites) || world.has(Flaw.LEAVES_BEFORE_THE_STAMP))) {
            head.set.addAll(object.set());
            head.leaving = null;
        }
        return head.leaving == null;
    }

    private void relay(Head interrupt) {
        // Clearing does not hear clients, so a client drops an interrupt that has records as it arrives.
        if (interrupt.set.isEmpty() || world.has(Flaw.CLIENT_RELAYS_RECORDS)) {
            interrupt.steps.removeFirst();
            move(interrupt, world.client());
        }
    }

    private void move(Head head, int to) {
        member.send(to, peer -> {
            if (world.chance(.1)) {
                peer.pool.takeAsNew(head.set);
            } else {
                peer.pool.take(head.set);
            }
            if (!peer.isClient()) {
                world.judge.holds(peer, head.set);
            }
            peer.threads.heads.add(head);
        });
        world.aimed.sentHead(member, to, head.set);
    }

    /** Rule 4's waits are the same steps, at other times. */
    private void expose(Head head) {
        if (head.set.isEmpty()) {
            world.judge.shown(head.past);
            if (!head.steps.isEmpty()) {
                heads.add(head);
            }
            return;
        }
        saving.add(head);
        member.keeper.save(List.copyOf(head.set), _ -> endSave(head));
    }

    private void endSave(Head head) {
        if (saving.remove(head)) {
            heads.add(head);
        }
    }

    /** The horizon may end a wait whose log never answers. */
    void horizonMoved() {
        saving.stream()
                .filter(head -> member.pool.open(head.set).isEmpty())
                .toList()
                .forEach(this::endSave);
    }

    private void visit(Head head, Head.Visit visit) {
        Key key = visit.key();
        Entry entry = member.view.entry(key.shard());
        Borrowed borrowed = member.loans.borrowed(key);
        Service service = member.service(key.shard());
        Service.Loan loan = service == null ? null : service.loan(key);
        if (borrowed != null) {
            Write write = enter(head, visit, borrowed.value(), borrowed.set());
            if (write != null) {
                borrowed.write(write, head.set);
            }
            head.leaving = borrowed;
            head.awaitedWrites = borrowed.written();
        } else if (entry.primary != member.id && entry.primary != Entry.NONE) {
            move(head, entry.primary);
        } else if (loan != null) {
            move(head, loan.borrower().id);
        } else if (service != null && (!entry.unclaimed || world.has(Flaw.SERVES_UNCLAIMED_OBJECTS))) {
            Write write = enter(head, visit, service.value(key), service.set(key));
            if (write != null) {
                LogRecord record = service.write(List.of(write), head.set);
                head.set.add(record);
                world.judge.issued(record);
            }
        } else if (world.chance(.8)) { // Otherwise it fails, for want of an owner.
            heads.add(head);
        }
    }

    /** Returns what the thread writes in the object, if anything. */
    private @Nullable Write enter(Head head, Head.Visit visit, @Nullable Write seen, List<LogRecord> objectsSet) {
        head.steps.removeFirst();
        if (!world.has(Flaw.INHERITS_NOTHING)) {
            head.set.addAll(objectsSet);
        }
        world.judge.saw(member, head.past, seen);
        Write.Kind kind = Programs.decide(world, head, visit, seen);
        if (kind == Write.Kind.PLAIN && waiters.size() < 3 && world.chance(.2)) {
            head.waitsIn = visit.key();
            waiters.add(head);
        } else {
            heads.add(head);
        }
        return kind == null ? null : world.judge.wrote(visit, kind, head.past);
    }
}
