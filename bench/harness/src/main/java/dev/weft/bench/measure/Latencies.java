package dev.weft.bench.measure;

import com.google.gson.JsonParseException;
import com.google.gson.TypeAdapter;
import com.google.gson.annotations.JsonAdapter;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** A distribution of times, good to three digits, that can be added to another. */
@JsonAdapter(Latencies.Json.class)
public final class Latencies {
    private final Histogram micros = new Histogram(3);

    public void add(long nanos) {
        micros.recordValue(Math.max(0, nanos / 1000));
    }

    public void addAll(Latencies other) {
        micros.add(other.micros);
    }

    public long count() {
        return micros.getTotalCount();
    }

    /** 0 if it is empty. */
    public double millisAt(double percentile) {
        return micros.getValueAtPercentile(percentile) / 1e3;
    }

    static final class Json extends TypeAdapter<Latencies> {
        @Override
        public void write(JsonWriter out, Latencies value) throws IOException {
            ByteBuffer bytes = ByteBuffer.allocate(value.micros.getNeededByteBufferCapacity() + 64);
            int length = value.micros.encodeIntoCompressedByteBuffer(bytes);
            out.value(Base64.getEncoder().encodeToString(Arrays.copyOf(bytes.array(), length)));
        }

        @Override
        public Latencies read(JsonReader in) throws IOException {
            try {
                Latencies value = new Latencies();
                ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(in.nextString()));
                value.micros.add(Histogram.decodeFromCompressedByteBuffer(bytes, 0));
                return value;
            } catch (DataFormatException | IllegalArgumentException e) {
                throw new JsonParseException(e);
            }
        }
    }
}
