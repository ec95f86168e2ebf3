package dev.weft.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.weft.Weft;
import dev.weft.model.Draft;
import dev.weft.model.PatchedState;
import dev.weft.objects.barrier.PatchReports;
import dev.weft.objects.shared.Identity;
import dev.weft.scenarios.Yard;
import dev.weft.values.Values;
import dev.weft.values.patch.LargeState;
import dev.weft.weave.AppCode;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Woven code changes a {@link Yard}. Its state with all patches must fold to the very bytes of a whole save. */
@Tag("slow")
class PatchesTest {
    private static final AppCode CODE = AppCode.load(List.of(WovenCodeTest.scenarios()));
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final ForgetfulThreads threads = new ForgetfulThreads();
    private final ObjectSpace space = threads.install(CODE);
    private final Values values = space.values;
    private final List<Object> unreported = new ArrayList<>();
    private Object body;
    private LargeState large;
    private PatchedState stored;
    private int wholeSaves;

    @AfterEach
    void close() {
        threads.abandonFrame();
        space.close();
    }

    static IntStream seeds() {
        int first = Integer.getInteger("seed", 0);
        return IntStream.range(first, first + Integer.getInteger("seeds", 6));
    }

    /** A hold is a few changes, mostly to one collection. Some are prepared several times, as a transaction's are, and some undone. */
    @ParameterizedTest
    @MethodSource("seeds")
    void patchesGiveTheBytesOfAWholeSave(int seed) throws Exception {
        Random random = new Random(seed);
        fill(seed % 3 == 0 ? 70 : 200);
        int holds = 700;
        int undone = 0;
        for (int hold = 0; hold < holds; hold++) {
            List<String> story = new ArrayList<>();
            int family = random.nextInt(Yard.FAMILIES);
            int kind = random.nextInt(Yard.KINDS);
            for (int changes = 1 + random.nextInt(random.nextInt(8) == 0 ? 30 : 3); changes > 0; changes--) {
                family = random.nextInt(8) == 0 ? random.nextInt(Yard.FAMILIES) : family;
                int way = random.nextInt(random.nextInt(5) == 0 ? Yard.WAYS : Yard.CHEAP);
                story.add(family + "/" + kind + "/" + way);
                call("change", family, kind, way, random.nextLong());
                if (random.nextInt(10) == 0) {
                    var _ = large.maybePatch(stored);
                }
            }
            if (random.nextInt(6) == 0 && large.tryToUndo(stored, true)) {
                story.add("undone");
                undone++;
            } else {
                release();
            }
            assertThat(Arrays.mismatch(values.folded(body, stored.bytes(), null), values.save(body)))
                    .as("the first wrong byte after hold %d: %s", hold, story)
                    .isNegative();
        }
        assertThat(unreported).isEmpty();
        assertThat(wholeSaves).isLessThan(holds / 5);
        assertThat(undone).isGreaterThan(holds / 20);
    }

    /** To list a whole collection, or to write it, would allocate in proportion to it. */
    @Test
    void aReadSavesNothingAndAChangeCostsOnlyItself() throws Exception {
        fill(20_000);
        Random random = new Random(1);
        List<String> costly = new ArrayList<>();
        for (int kind = 0; kind < Yard.KINDS; kind++) {
            call("read", kind, random.nextLong());
            assertThat(release()).as("the patch of a read").isZero();
            for (int family = 0; family < (kind == 0 ? Yard.FAMILIES : 4); family++) {
                for (int way = 0; way < Yard.CHEAP; way++) {
                    long[] allocated = new long[5];
                    long[] written = new long[5];
                    for (int i = 0; i < allocated.length; i++) {
                        long before = THREADS.getCurrentThreadAllocatedBytes();
                        call("change", family, kind, way, random.nextLong());
                        written[i] = release();
                        allocated[i] = THREADS.getCurrentThreadAllocatedBytes() - before;
                    }
                    if (median(allocated) > 70_000 || median(written) > 3_000) {
                        costly.add("%d/%d/%d: %d, %d".formatted(family, kind, way, median(allocated), median(written)));
                    }
                }
            }
        }
        assertThat(costly).isEmpty();
        assertThat(wholeSaves).isOne();
        assertThat(Arrays.mismatch(values.folded(body, stored.bytes(), null), values.save(body)))
                .isNegative();
    }

    @Test
    void aChangeThatIsNotReportedIsSavedAndToldOfWhenThePatchesAreFoldedIn() throws Exception {
        fill(70);
        long[] longs = (long[]) field("longs");
        longs[3] = 7;
        for (long seed = 0; wholeSaves == 1; seed++) {
            call("change", 4, 0, 1, seed);
            release();
        }
        assertThat(unreported).containsExactly(longs);
        assertThat(stored.bytes()).isEqualTo(values.save(body));
    }

    @Test
    void aStateThatHasLostMostOfItsPartsIsSavedWhole() throws Exception {
        fill(1000);
        int before = stored.length();
        call("empty");
        release();
        assertThat(stored.length()).isLessThan(before / 2);
    }

    /** The check of an edited application asks for the objects of the very bytes that it has loaded. */
    @Test
    void aStateWithPatchesLoadsAsItWasAndKnowsItsObjects() throws Exception {
        fill(70);
        call("change", 5, 0, 2, 1L);
        assertThat(release()).isBetween(1, 1000);
        Object copy = space.application().lifecycle().load(Identity.require(body).ref, stored.bytes(), _ -> {});
        assertThat(Identity.require(copy).maybeTable(stored.bytes())).isNotNull();
        assertThat(Arrays.mismatch(values.save(copy), values.save(body))).isNegative();
    }

    private static long median(long[] numbers) {
        return Arrays.stream(numbers).sorted().toArray()[numbers.length / 2];
    }

    private void fill(int size) throws Exception {
        Object handle = Weft.get(CODE.loader().loadClass(Yard.class.getName()), "yard");
        body = threads.visit(Identity.require(handle).ref, null).body();
        call("fill", size);
        PatchReports.begin();
        large = values.newLargeState(body, unreported::add);
        Identity.require(body).setLargeState(large);
        saveWhole();
    }

    private void saveWhole() {
        byte[] state = large.maybeSave();
        stored = PatchedState.of(state != null ? state : values.save(body));
        wholeSaves++;
    }

    /** Returns how many bytes it has written. */
    private int release() {
        Draft patch = large.maybePatch(stored);
        if (patch == null) {
            saveWhole();
            return stored.length();
        }
        stored = stored.with(patch.state());
        patch.adopt();
        return patch.state().length;
    }

    private Object field(String name) throws Exception {
        Field field = body.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(body);
    }

    /** What a method has changed before it threw stays. */
    private void call(String name, Object... arguments) throws Exception {
        Method method = Stream.of(body.getClass().getMethods())
                .filter(one -> one.getName().equals(name))
                .findFirst()
                .orElseThrow();
        try {
            method.invoke(body, arguments);
        } catch (InvocationTargetException e) {
            if (!(e.getCause() instanceof IllegalStateException || e.getCause() instanceof IndexOutOfBoundsException)
                    || Arrays.toString(e.getCause().getStackTrace()).contains("PatchReports")) {
                throw new AssertionError(Arrays.toString(arguments), e.getCause());
            }
        }
    }
}
