package dev.weft.thread.change;

import dev.weft.model.Ref;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.nio.charset.StandardCharsets;

/**
 * The keys that submissions store beside the objects. All those of one submission are in the shard of its head.
 *
 * <pre>
 * "weft.plan-key" 0                      the flag; empty
 * "weft.plan-key" 0 "h" id               its head: how it stands, and the end of its log or its outcome
 * "weft.plan-key" 0 "p" index:i32 id     an earlier page of its log
 * </pre>
 */
public final class SubmissionKeys {
    /** No Java class can have this name. */
    private static final String TYPE = "weft.plan-key";

    /** A shard has this before any submission, and one that lacks it is never searched for them. */
    public static final Ref FLAG = Ref.of(TYPE, "");

    private static final byte[] HEADS = Ref.of(TYPE, "h").bytes();
    private static final byte[] PAGES = Ref.of(TYPE, "p").bytes();

    private SubmissionKeys() {}

    public static boolean isOne(Ref key) {
        return key.startsWith(FLAG.bytes());
    }

    public static boolean isHead(Ref key) {
        return key.startsWith(HEADS);
    }

    public static boolean isPage(Ref key) {
        return key.startsWith(PAGES);
    }

    /** An ID with a {@code {tag}} is in the shard of the objects with that tag. */
    public static Ref head(String id) {
        return Ref.of(HEADS, id);
    }

    public static Ref page(String id, int index) {
        return Ref.of(new Out().raw(PAGES, 0, PAGES.length).i32(index).toBytes(), id);
    }

    /** For a head or a page. */
    public static String idOf(Ref key) {
        int from = isHead(key) ? HEADS.length : PAGES.length + Integer.BYTES;
        return new String(key.bytes(), from, key.bytes().length - from, StandardCharsets.UTF_8);
    }

    public static int indexOf(Ref page) {
        return new In(page.bytes(), PAGES.length, Integer.BYTES).i32();
    }
}
