package dev.weft.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.RefusedError;
import dev.weft.values.format.Tag;
import dev.weft.values.format.Text;
import dev.weft.values.format.TypeLayout;
import dev.weft.values.identity.Constants;
import dev.weft.wire.Out;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.Vector;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.helpers.SubstituteLogger;

/** Values whose copy could pass for the original, and yet answer otherwise. */
@SuppressWarnings({"JdkObsolete", "UnusedVariable", "ReferenceEquality"})
class FidelityTest {
    private final Codecs codecs = new Codecs();

    @SuppressWarnings("unchecked")
    private <T> T reloaded(T value) {
        return (T) codecs.load(Codecs.Holder.class, codecs.saveHolding(value)).held;
    }

    /** What release 0.2.0 wrote for a value that is all head. */
    private Object readOld(TypeLayout.Form form, Class<?> type, Out head, Object... after) {
        Out out = new Out().u8(Tag.VERSION).u8(1).u8(Tag.NEW_TYPE);
        out.bytes(new TypeLayout(form, type.getName()).toBytes()).bytes(head.toBytes());
        Arrays.stream(after).forEach(tag -> out.u8((Integer) tag));
        return codecs.read(out.toBytes())[0];
    }

    private static Out text(String text) {
        Out out = new Out();
        Text.write(out, text);
        return out;
    }

    private static URI relative(String path) {
        return URI.create("http://depot/logs/").relativize(URI.create("http://depot/logs/" + path));
    }

    @Test
    void aBrokenBarrierStaysBroken() {
        CyclicBarrier barrier = new CyclicBarrier(2);
        assertThat(reloaded(barrier).isBroken()).isFalse();
        assertThatThrownBy(() -> barrier.await(0, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
        CyclicBarrier copy = reloaded(barrier);
        assertThat(copy.isBroken()).isTrue();
        assertThat(copy.getParties()).isEqualTo(2);
        assertThat(copy.getNumberWaiting()).isZero();
    }

    /** A folder's listing gives such a path for a name that is not in this process's encoding. */
    @Test
    void aPathThatItsTextDoesNotNameIsRefused() {
        assertThat(reloaded(Path.of("/depot/cafe"))).hasToString("/depot/cafe");
        assertThatThrownBy(() -> reloaded(Path.of(URI.create("file:///depot/caf%E9"))))
                .isInstanceOf(RefusedError.class)
                .hasMessageContaining("Use its URI");
    }

    @Test
    void aUriWhoseTextParsesOtherwiseComesBackAsItWas() {
        for (URI uri :
                List.of(relative("2027-01-07T10:30.log?a=%20#b"), relative("orders:batchGet"), relative("/a/b"))) {
            assertThat(reloaded(uri)).isEqualTo(uri).hasPath(uri.getPath()).hasToString(uri.toString());
            assertThat(reloaded(uri).getSchemeSpecificPart()).isEqualTo(uri.getSchemeSpecificPart());
        }
        URI old = relative("2027-01-07T10:30.log?a#b");
        assertThat(readOld(TypeLayout.Form.VALUE, URI.class, text(old.toString())))
                .isEqualTo(old);
    }

    @Test
    void aPatternThatIsHeldTwiceIsOne() {
        Pattern rule = Pattern.compile("DE-.*");
        List<Object> copy = reloaded(List.of(rule, new HashMap<>(Map.of(rule, 1, Pattern.compile("DE-.*"), 2))));
        assertThat(((Map<?, ?>) copy.get(1)).get(copy.get(0))).isEqualTo(1);
        assertThat(readOld(TypeLayout.Form.VALUE, Pattern.class, text("a+").i32(0)))
                .hasToString("a+");
    }

    static final class Code {
        private final String text = "a".repeat(2);
        private int hash;
        private boolean hashed;

        private void mark() {
            hashed = true;
        }

        @Override
        public int hashCode() {
            if (!hashed) {
                hash = text.hashCode();
                mark();
            }
            return hash;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Code code && code.text.equals(text);
        }
    }

    @Test
    void aHashThatIsGuardedByAFlagIsKept() {
        assertThat(reloaded(new HashMap<>(Map.of(new Code(), 1))).get(new Code()))
                .isEqualTo(1);
    }

    @Test
    void bucketsThatAreTreesKeepTheirOrder() {
        for (Set<Long> cells : List.of(new HashSet<Long>(), ConcurrentHashMap.<Long>newKeySet())) {
            IntStream.range(0, 40).forEach(i -> cells.add(i * 7L % 40 * 0x100000001L));
            Set<Long> copy = reloaded(cells);
            assertThat(copy).containsExactlyElementsOf(cells);
            for (long cell : cells) {
                assertThat(copy.remove(cell) && copy.add(cell + (100L << 32) + 100))
                        .isTrue();
            }
            assertThat(new ArrayList<>(copy)).hasSize(40).allMatch(copy::contains);
        }
    }

    @Test
    void soDoCapacitiesAndLocales() {
        Properties settings = new Properties();
        IntStream.range(0, 200).forEach(i -> settings.setProperty("k" + i, "v"));
        IntStream.range(8, 200).forEach(i -> settings.remove("k" + i));
        settings.putAll(Map.of("zeta", "1", "alpha", "1"));
        assertThat(reloaded(settings)).hasToString(settings.toString());
        Vector<Integer> vector = reloaded(new Vector<>(2, 5));
        vector.addAll(List.of(1, 2, 3));
        assertThat(vector.capacity()).isEqualTo(7);
        for (Locale locale : List.of(Locale.of("th", "TH", "TH"), Locale.of("ja", "JP", "JP"))) {
            assertThat(reloaded(List.of(locale, locale.stripExtensions())))
                    .containsExactly(locale, locale.stripExtensions());
        }
        assertThat(readOld(TypeLayout.Form.JDK, Properties.class, new Out(), 1, 0))
                .isEqualTo(new Properties());
        assertThat(readOld(TypeLayout.Form.JDK, Vector.class, new Out(), 0)).isEqualTo(List.of());
    }

    static final class Nil {
        static final Nil INSTANCE = new Nil();

        @Override
        public boolean equals(Object other) {
            return other == this || other == null;
        }

        @Override
        public int hashCode() {
            return 0;
        }
    }

    static final class Pointer {
        static final Pointer EMPTY = new Pointer(null);

        private final Pointer next;
        private String text;

        Pointer(Pointer next) {
            this.next = next;
        }

        @Override
        public String toString() {
            text = text != null ? text : this == EMPTY ? "" : "/x" + next;
            return text;
        }
    }

    @Test
    void aLibrarysSingletonsStayThemselves() {
        Constants.announce(Pointer.EMPTY, Pointer.class);
        assertThat(reloaded(Nil.INSTANCE)).isSameAs(Nil.INSTANCE);
        assertThat(reloaded(new Pointer(Pointer.EMPTY))).hasToString("/x");
    }

    static final class Zone implements Iterable<String> {
        final String geohash = "u".repeat(2);

        @Override
        public Iterator<String> iterator() {
            return List.of(geohash).iterator();
        }
    }

    record Name(String text) {}

    static final class Slots {
        static int of(Object key, int size) {
            return Math.floorMod(key.hashCode(), size);
        }
    }

    static final class Table {
        final Object[] slots = new Object[10_007];

        int placeOf(Object key) {
            return Slots.of(key, slots.length);
        }
    }

    @Test
    void anyPartKeepsItsIdentityHash() {
        for (Object part : List.of(new Zone(), new Name("n"), new ArrayList<>())) {
            assertThat(System.identityHashCode(reloaded(part))).isEqualTo(System.identityHashCode(part));
        }
        Table table = new Table();
        Zone key = new Zone();
        table.slots[table.placeOf(key)] = key;
        Table copy = codecs.copy(table);
        assertThat(copy.placeOf(Objects.requireNonNull(copy.slots[table.placeOf(key)])))
                .isEqualTo(table.placeOf(key));
    }

    @Test
    void aShortStringIsTheLiteralOfAClassThatHasNotBeenCopied() {
        assertThat(reloaded("idle-" + "dock".repeat(1))).isSameAs("idle-dock");
        assertThat(codecs.copy("busy-" + "dock".repeat(1))).isSameAs("busy-dock");
    }

    static final class JobLog extends SubstituteLogger {
        final List<String> lines = new ArrayList<>();

        JobLog() {
            super("job", null, true);
        }
    }

    static final class Job {
        JobLog log;
    }

    @Test
    void onlyALoggerThatItsNameGivesBackIsSavedByName() {
        Job job = new Job();
        job.log = new JobLog();
        job.log.lines.add("a");
        assertThat(reloaded(job).log.lines).containsExactly("a");
        Logger named = LoggerFactory.getLogger("job");
        assertThat(reloaded(named)).isSameAs(named);

        // Release 0.2.0 wrote the name where this has null.
        byte[] state = codecs.codec.save(new Job());
        Out old = new Out().raw(state, 0, state.length - 1).u8(Tag.NEW_TYPE);
        old.bytes(new TypeLayout(TypeLayout.Form.VALUE, Logger.class.getName()).toBytes());
        assertThat(codecs.load(Job.class, old.bytes(text("job").toBytes()).toBytes()).log.lines)
                .isEmpty();
    }
}
