package dev.weft.models.keep.protocol;

import dev.weft.models.keep.data.LogRecord;
import java.util.List;
import java.util.function.Consumer;

/** Rule 3: saves a set in some log. Each method gives true once it is saved, or false if it must be tried again. */
final class Keeper {
    private final Member member;
    private final World world;

    Keeper(Member member) {
        this.member = member;
        world = member.world;
    }

    void append(Leader log, List<LogRecord> set, Consumer<Boolean> then) {
        log.append(log.log().withGuests(set));
        log.whenSaved(saved -> {
            if (saved) {
                member.pool.saved(set);
                world.judge.kept(set);
                if (world.has(Flaw.FORGETS_SAVED_GUESTS)) {
                    set.forEach(member.pool::forget);
                }
            }
            then.accept(saved);
        });
    }

    /** Any log will do, even a closed shard's. Another node's is for a member that has none, or whose own is slow. */
    void save(List<LogRecord> set, Consumer<Boolean> then) {
        List<Leader> local = member.readLogs();
        if (local.isEmpty() || world.chance(.1)) {
            send(world.random.nextInt(world.shards), set, then);
        } else {
            append(world.pick(local), set, then);
        }
    }

    /** The messages Keep and Kept. No answer comes if the primary is lost. */
    void send(int shard, List<LogRecord> set, Consumer<Boolean> then) {
        member.send(member.view.entry(shard).primary, peer -> {
            Consumer<Boolean> answer = kept -> peer.reply(member, () -> {
                if (kept) {
                    member.pool.saved(set);
                }
                then.accept(kept);
            });
            Leader log = peer.leader(shard);
            if (log == null || !log.service.isRead()) {
                answer.accept(false);
                return;
            }
            peer.pool.take(set);
            if (world.has(Flaw.KEPT_BEFORE_SAVED)) {
                answer.accept(true);
                answer = _ -> {};
            }
            peer.keeper.append(log, set, answer);
        });
    }
}
