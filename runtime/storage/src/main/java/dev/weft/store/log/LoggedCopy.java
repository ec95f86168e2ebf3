package dev.weft.store.log;

import dev.weft.model.Records;
import dev.weft.model.Ref;
import dev.weft.model.Stamp;
import dev.weft.store.Store;
import dev.weft.store.cold.ColdValues;
import dev.weft.store.cold.Shelf;
import dev.weft.store.delta.Edits;
import dev.weft.store.delta.Slice;
import dev.weft.store.table.Change;
import dev.weft.store.table.ChangeMaker;
import dev.weft.store.table.Cursor;
import dev.weft.store.table.GuestBlocks;
import dev.weft.store.table.Table;
import dev.weft.store.table.TableScan;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Store.Copy}: its {@link CopyState}, and the way from there to the {@link Log}.
 *
 * <p>A record that it makes changes the table at once, and then waits among the <em>fresh</em> ones. Those go on to the tail, the log
 * and the other copies as one run, so a write pays for none of that. Whatever depends on their place in the log passes them on first.
 */
final class LoggedCopy implements Store.Copy, Shelf {
    /** A record of this size is passed on alone and at once, and so is a run that has grown to it. */
    private static final int RUN_BYTES = 8 << 10;

    private final Copies copies;
    private final ColdValues cold;
    private final ChangeMaker maker;
    private final int shard;
    private final CopyState state;
    private final Out fresh = new Out(0);
    private Store.Sender sender = (_, _, _, _) -> {};

    private long counted;

    /** Whether {@link Copies} is going to call {@link #passOn}. */
    boolean isListed;

    boolean isGone;

    LoggedCopy(Copies copies, ColdValues cold, int shard, CopyState state) {
        this.cold = cold;
        this.copies = copies;
        this.maker = copies.maker;
        this.shard = shard;
        this.state = state;
        this.counted = state.stamp;
    }

    @Override
    public long stamp() {
        return state.stamp;
    }

    @Override
    public byte[] meta() {
        return state.meta;
    }

    @Override
    public void setMeta(byte[] meta) {
        checkPresent();
        copies.append(RecordType.META, shard, Slice.of(meta));
        state.meta = meta.clone();
    }

    @Override
    public byte @Nullable [] read(Ref ref) {
        Cursor entry = maker.cursor;
        return !entry.seek(table(), ref) ? null : entry.isCold() ? cold.read(this, ref) : entry.copyOfValue();
    }

    @Override
    public @Nullable In view(Ref ref) {
        Cursor entry = maker.cursor;
        copies.lookahead.fetch();
        return !entry.seek(table(), ref) ? null : entry.isCold() ? new In(cold.read(this, ref)) : entry.viewOfValue();
    }

    @Override
    public boolean isAtHand(Ref ref) {
        Table table = table();
        if (table.cold.count() == 0) {
            return true;
        }
        Cursor entry = maker.cursor;
        copies.lookahead.fetch();
        return !entry.seek(table, ref) || !entry.isCold() || cold.isAtHand(entry.cold());
    }

    @Override
    public boolean fetch(Iterable<Ref> refs, Runnable then) {
        return cold.fetch(this, refs, true, then);
    }

    @Override
    public boolean fetchToMend(Ref ref, Runnable then) {
        return cold.fetch(this, List.of(ref), false, then);
    }

    @Override
    public void fetchForCall(Ref ref, Runnable then) {
        cold.fetchForCall(this, Objects.requireNonNull(table().cold.find(ref)), then);
    }

    @Override
    public void mend(Ref ref, long version, byte[] value) {
        checkPresent();
        cold.mend(this, ref, version, value);
    }

    @Override
    public int firstByte(Ref ref) {
        Cursor entry = maker.cursor;
        if (!entry.seek(table(), ref)) {
            return -1;
        }
        int known = entry.firstByte();
        if (known >= 0) {
            return known;
        }
        byte[] value = cold.read(this, ref);
        return value.length == 0 ? 0 : value[0] & 0xFF;
    }

    @Override
    public int length(Ref ref) {
        Cursor entry = maker.cursor;
        return entry.seek(table(), ref) ? entry.length() : 0;
    }

    @Override
    public long count(byte[] prefix) {
        return table().count(prefix);
    }

    @Override
    public int shard() {
        return shard;
    }

    @Override
    public boolean isGone() {
        return isGone;
    }

    @Override
    public void logLocally(byte[] record, byte[] rest) {
        copies.append(RecordType.LOCAL, shard, record, rest);
    }

    @Override
    public void lacks(Ref key) {
        sender.lacks(key);
    }

    @Override
    public long version(Ref ref) {
        Cursor entry = maker.cursor;
        return entry.seek(table(), ref) ? entry.version() : 0;
    }

    @Override
    public void expect(Ref ref) {
        if (state.isCaughtUp()) {
            copies.lookahead.add(state.table(), Table.hash(ref.hash()));
        }
    }

    @Override
    public List<Ref> refs(byte[] prefix) {
        return table().refs(prefix);
    }

    @Override
    public List<Ref> refs(byte[] prefix, int part, int parts) {
        return table().refs(prefix, part, parts);
    }

    @Override
    public List<Ref> refsWithTrailer(int part, int parts) {
        return table().refsWithTrailer(part, parts);
    }

    @Override
    public long changed(byte[] prefix, long since, long from, int effort, List<Ref> into) {
        return table().changed(prefix, since, from, effort, into);
    }

    @Override
    public long size() {
        return table().size();
    }

    @Override
    public long bytes() {
        return table().bytes();
    }

    @Override
    public GuestBlocks guests() {
        return table().guests;
    }

    @Override
    public Table table() {
        return state.table();
    }

    @Override
    public byte[] edit(Ref ref, Edits edits, long round) {
        copies.lookahead.fetch();
        return made(maker.edit(toChange(), shard, state.stamp + 1, round, ref, edits), null);
    }

    @Override
    public byte[] patch(Ref ref, byte[] patch, long round) {
        return made(maker.patch(toChange(), shard, state.stamp + 1, round, ref, patch), null);
    }

    @Override
    public byte[] write(Ref ref, byte @Nullable [] value, long after, long round) {
        return made(maker.write(toChange(), shard, state.stamp + 1, after, round, ref, value), value);
    }

    @Override
    public byte[] put(Ref ref, byte[] value, long after, long round) {
        return made(maker.put(toChange(), shard, state.stamp + 1, after, round, ref, value), value);
    }

    @Override
    public void keep(byte[] set, int length, long highestRound) {
        toChange().guests.add(state.stamp + 1, highestRound, set, 0, length);
        int whole = Records.HEADER_BYTES + length;
        if (whole >= RUN_BYTES) {
            byte[] header = new byte[Records.HEADER_BYTES];
            Records.setHeader(header, 0, whole, Change.GUESTS, shard, state.stamp + 1, highestRound);
            passOnLarge(header, Arrays.copyOf(set, length));
            return;
        }
        Out run = fresh;
        run.reserve(whole);
        Records.setHeader(run.array(), run.size(), whole, Change.GUESTS, shard, state.stamp + 1, highestRound);
        System.arraycopy(set, 0, run.array(), run.size() + Records.HEADER_BYTES, length);
        run.truncate(run.size() + whole);
        added();
    }

    @Override
    public void trim(long last) {
        made(Change.trim(toChange(), shard, state.stamp + 1, last), null);
    }

    @Override
    public void open(Change.Replayer replayer) {
        made(Change.open(toChange(), shard, state.stamp + 1, replayer), null);
    }

    private Table toChange() {
        checkPresent();
        return state.table();
    }

    /** The value completes the record, if that is not whole. */
    private byte[] made(byte[] record, byte @Nullable [] value) {
        int length = Records.length(record, 0);
        if (length >= RUN_BYTES) {
            passOnLarge(record, length > record.length && value != null ? value : Bytes.NONE);
        } else {
            fresh.raw(record, 0, length);
            added();
        }
        return record;
    }

    private void added() {
        state.stamp++;
        if (fresh.size() >= RUN_BYTES) {
            passOn();
        } else if (!isListed) {
            copies.passOnLater(this);
        }
    }

    private void passOnLarge(byte[] head, byte[] rest) {
        passOn();
        state.stamp++;
        if (rest.length == 0 || rest.length > Bytes.HUGE) {
            passOn(head, head.length, rest);
        } else {
            byte[] whole = Arrays.copyOf(head, head.length + rest.length);
            System.arraycopy(rest, 0, whole, head.length, rest.length);
            passOn(whole, whole.length, Bytes.NONE);
        }
    }

    @Override
    public void sendTo(Store.Sender next) {
        sender = next;
    }

    @Override
    public void passOn() {
        int length = fresh.size();
        if (length > 0) {
            fresh.truncate(0);
            passOn(fresh.array(), length, Bytes.NONE);
        }
    }

    private void passOn(byte[] run, int length, byte[] rest) {
        count();
        if (rest.length == 0) {
            state.addToTail(run, 0, length, copies.tailLimit);
        } else {
            state.startTail();
        }
        copies.log.append(RecordType.CHANGE, shard, run, 0, length, rest);
        sender.send(run, length, rest, copies.log.appended());
    }

    @Override
    public void apply(byte[] run, int offset, int length) {
        checkPresent();
        passOn();
        for (int at = offset, limit = offset + length; at < limit; ) {
            int end = state.follow(run, at, limit, copies.tailLimit, copies.lookahead);
            copies.log.append(RecordType.CHANGE, shard, run, at, end - at, Bytes.NONE);
            at = end;
        }
        count();
    }

    /** Tells the log how many records there have been. A term's start counts as none. */
    private void count() {
        copies.log.count(Stamp.term(counted) == Stamp.term(state.stamp) ? (int) (state.stamp - counted) : 0);
        counted = state.stamp;
    }

    @Override
    public boolean replay(long after, Store.RecordReader reader) {
        passOn();
        return state.replay(after, reader);
    }

    @Override
    public Store.Scan scan(long knownUpTo) {
        TableScan scan = new TableScan(
                table(), this::stamp, new TableScan.Peer(knownUpTo, cold::isAtHand, key -> cold.read(this, key)));
        return new Store.Scan() {
            @Override
            public boolean isReady(int maxBytes, Runnable then) {
                var _ = table();
                return cold.fetchAll(LoggedCopy.this, scan.missingFor(maxBytes), then);
            }

            @Override
            public boolean next(Out chunk, int maxBytes) {
                passOn();
                var _ = table();
                return scan.next(chunk, maxBytes);
            }
        };
    }

    private void checkPresent() {
        if (isGone) {
            throw gone();
        }
    }

    private IllegalStateException gone() {
        return new IllegalStateException("this copy of shard " + shard + " was dropped or replaced");
    }
}
