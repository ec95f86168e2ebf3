package dev.weft.values.patch;

import dev.weft.values.codec.TypeCodec;
import dev.weft.values.format.Tag;
import dev.weft.values.graph.PartWriter;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes one patch: the differences between some objects and their shadows. The shadows stay as they are until it is adopted. */
final class PatchWriter implements Places.Findings {
    /** A longer one is passed on better as a whole state. */
    private static final int MOST_BYTES = Bytes.HUGE / 2 - 1024;

    /** Only a whole save will do. */
    static final class NeedsWholeSave extends RuntimeException {
        private static final long serialVersionUID = 1L;

        NeedsWholeSave() {
            super(null, null, false, false);
        }
    }

    private final Shadows shadows;
    private final PartWriter heads;
    private final NewShadows added;

    /** Null until something differs. */
    private @Nullable PartWriter values;

    private final List<Runnable> adoptions = new ArrayList<>();

    /** These come after the others, since they follow the shadows' parts. */
    private final List<Runnable> attachments = new ArrayList<>();

    private final List<@Nullable Object> removed = new ArrayList<>();
    private byte[] bytes = Bytes.NONE;

    PatchWriter(Shadows shadows) {
        this.shadows = shadows;
        heads = shadows.graphs.headWriter();
        added = new NewShadows(shadows.all, false);
    }

    /** Looks at the places that were reported, or else at all of the object. */
    void look(Shadow shadow) {
        Places places = shadow.places;
        if (shadow.number > 0 && shadow.codec != shadows.codecs.of(shadow.value.getClass())) {
            throw new NeedsWholeSave(); // it was written as a constant
        } else if (places != null && !shadow.isWhole && places.look(this)) {
            adoptions.add(places::adopt);
            if (shadow.codec instanceof ObjectCodec subclass) {
                lookAtOwnFields(shadow, subclass);
            }
        } else if (shadow.isPrimitiveArray()) {
            Blocks.lookAtAll(shadow, this);
            adoptions.add(() -> shadow.places = null);
        } else {
            lookAtAll(shadow);
        }
    }

    /** Looks at all of the object. The patch is of no further use once this is true. */
    boolean differs(Shadow shadow) {
        shadow.isWhole = true;
        look(shadow);
        adoptions.clear();
        return !isEmpty();
    }

    private void lookAtAll(Shadow shadow) {
        Out head = heads.out();
        head.truncate(0);
        @Nullable Object[] listed = heads.writeWithoutSums(shadow.value, shadow.codec);
        @Nullable Object[] live = listed == shadow.value ? listed.clone() : listed;
        head(shadow, 0, KeySums.mayEnd(shadow) ? head.size() : shadow.headLength(), head.array(), 0, head.size());
        parts(shadow, 0, shadow.allParts(), live);
        Rows rows = shadows.recency.maybeRows(shadow, live);
        adoptions.add(() -> shadow.setParts(live, rows));
    }

    private void lookAtOwnFields(Shadow shadow, ObjectCodec subclass) {
        Out head = heads.out();
        head.truncate(0);
        subclass.writePrimitives(shadow.value, head);
        head(shadow, 0, head.size(), head.array(), 0, head.size());
        FieldSlot[] fields = subclass.references();
        @Nullable Object[] live = shadow.parts.clone();
        for (int i = 0; i < fields.length; i++) {
            live[i] = fields[i].get(shadow.value);
        }
        parts(shadow, 0, shadow.parts, live);
        adoptions.add(() -> shadow.parts = live);
    }

    /** Looks at the sums that end a head, after so many bytes. Returns whether there are any. */
    boolean lookAtSums(Shadow shadow, int after) {
        heads.out().truncate(0);
        var _ = heads.writeHead(shadow.value, shadow.codec);
        In head = new In(heads.out().array());
        int length = head.count() - after;
        head(shadow, after, shadow.headLength() - after, head.array(), head.position() + after, length);
        return length > 0;
    }

    @Override
    public void head(Shadow shadow, int at, int stored, byte[] live, int from, int length) {
        Differences.ofBytes(
                shadow.bytes(), shadow.headAt() + at, stored, live, from, length, (_, gone, newAt, count) -> {
                    Out out = begin(Tag.HEAD_CHANGE, shadow, at + newAt, gone, count)
                            .out();
                    int offset = out.size();
                    out.raw(live, from + newAt, count);
                    adoptions.add(() -> shadow.spliceHead(at + newAt, gone, bytes, offset, count));
                    shadows.sums.changed(shadow, false);
                });
    }

    @Override
    public void parts(Shadow shadow, int at, @Nullable Object[] stored, @Nullable Object[] live) {
        Differences.Splices splices = (oldAt, gone, newAt, count) -> {
            PartWriter writer = begin(Tag.PARTS_CHANGE, shadow, at + newAt, gone, count);
            for (int i = oldAt; i < oldAt + gone; i++) {
                removed.add(stored[i]);
                shadows.keys.removed(shadow, at + i, stored[i]);
            }
            for (int i = newAt; i < newAt + count; i++) {
                writer.write(live[i]);
                requireShort(writer.out().size());
            }
            shadows.sums.changed(shadow, true);
            if (shadow.codec.is(TypeCodec.SETTLES) || shadows.sums.any()) {
                attachments.add(
                        () -> shadows.attached(shadow, at + newAt, Arrays.copyOfRange(live, newAt, newAt + count)));
            }
        };
        if (shadow.codec instanceof ObjectCodec object && !object.hasJdkSuperclass()) {
            Differences.ofFields(stored, live, splices);
        } else {
            Differences.ofElements(stored, live, splices);
        }
    }

    private PartWriter begin(int tag, Shadow shadow, int at, int gone, int count) {
        if (values == null) {
            values = shadows.partWriter(added);
            values.out().u8(Tag.PATCH);
        }
        requireShort(values.out()
                        .u8(tag)
                        .varint(shadow.number)
                        .varint(at)
                        .varint(gone)
                        .varint(count)
                        .size()
                + count);
        return values;
    }

    private static void requireShort(int length) {
        if (length > MOST_BYTES) {
            throw new NeedsWholeSave();
        }
    }

    /** The patch, which is empty if nothing differs. */
    byte[] finish() {
        if (added.isUnrepeatable) {
            throw new NeedsWholeSave();
        }
        bytes = values == null ? Bytes.NONE : values.out().toBytes();
        added.writtenIn(bytes).forEach(shadows.recency::written);
        return bytes;
    }

    /** About how many bytes of the stored state this patch leaves unused. Garbage that refers to itself is not seen. */
    long countGarbage() {
        long garbage = 0;
        while (!removed.isEmpty()) {
            Object value = removed.removeLast();
            garbage += value instanceof String text ? text.length() + 2 : value == null ? 1 : 5;
            Shadow shadow = shadows.maybeOfPart(value);
            if (shadow != null && --shadow.mentions == 0) {
                garbage += shadow.headLength();
                removed.addAll(Arrays.asList(shadow.allParts()));
            }
        }
        return garbage;
    }

    boolean isEmpty() {
        return values == null;
    }

    void whenAdopted(Runnable step) {
        adoptions.add(step);
    }

    void adopt() {
        shadows.all.addAll(added.made);
        adoptions.forEach(Runnable::run);
        attachments.forEach(Runnable::run);
        shadows.added(added.made);
    }
}
