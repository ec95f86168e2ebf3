package dev.weft.thread.message;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A call is read as it was written. */
class HeadBytesTest {
    private final Random random = new Random(1);

    @Test
    void everyFieldComesBack() {
        readsBack(in -> Call.read(in, HeadBytesTest::op));
    }

    @Test
    void nothingIsLeftOfTheLastCall() {
        CallChain chain = new CallChain(0);
        Baggage baggage = new Baggage();
        readsBack(in -> {
            chain.keep(1);
            chain.setQuietSoFar(true);
            return Call.read(in, HeadBytesTest::op, chain, baggage, Bytes.NONE);
        });
    }

    private static Op op(int tag) {
        return tag == Op.INVOKE.tag() ? Op.INVOKE : Op.WAIT;
    }

    private void readsBack(Function<In, Call> reader) {
        for (int i = 0; i < 2_000; i++) {
            CallChain chain = new CallChain(0);
            for (int left = random.nextInt(5); left > 0; left--) {
                chain.push(random.nextLong(1L << 60), random.nextBoolean() ? 0 : random.nextLong());
            }
            ThreadId thread = new ThreadId(random.nextLong(1L << 60), random.nextLong(1L << 60));
            Ref ref = Ref.of("Type", "k".repeat(random.nextInt(300)));
            Call call = new Call(thread, count(), count(), chain, baggage(), Op.INVOKE, ref, bytes());
            Out out = new Out();
            call.write(out);

            In in = new In(out.toBytes());
            assertThat(in.u8()).isEqualTo(Call.TAG);
            assertThat(reader.apply(in))
                    .usingRecursiveComparison()
                    .ignoringFields("callChain.entries")
                    .isEqualTo(call);
            assertThat(in.remaining()).isZero();
        }
    }

    private Baggage baggage() {
        Baggage baggage = new Baggage()
                .fill(
                        flag(),
                        flag(),
                        flag(),
                        flag(),
                        flag(),
                        count(),
                        count(),
                        numbers(),
                        count(),
                        numbers(),
                        bytes(),
                        random.nextLong());
        baggage.setOrdinary(flag());
        baggage.setBinding(flag() ? count() : 0);
        baggage.setSignals(bytes());
        baggage.setTransaction(bytes());
        byte[] records = bytes();
        baggage.setRecords(records, records.length);
        byte[] tails = bytes();
        baggage.setTravel(
                flag() ? Passed.NONE.leaving(count(), count(), count()) : Passed.NONE,
                flag() ? new Travel(count(), count(), tails, tails.length, count(), random.nextLong()) : null);
        return baggage;
    }

    /** Seldom true, so that some heads have no rare part at all. */
    private boolean flag() {
        return random.nextInt(5) == 0;
    }

    private int count() {
        return random.nextInt(Integer.MAX_VALUE) >> random.nextInt(31);
    }

    private long[] numbers() {
        return random.longs(flag() ? 3 : 0).toArray();
    }

    private byte[] bytes() {
        byte[] bytes = new byte[flag() ? random.nextInt(200) : 0];
        random.nextBytes(bytes);
        return bytes;
    }
}
