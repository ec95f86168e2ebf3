package dev.weft.bench.load;

import com.google.gson.Gson;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/** Messages between the command and a driver: one line of JSON each. */
public final class Channel {
    private static final Gson GSON = new Gson();

    private final BufferedReader in;
    private final PrintStream out;

    public Channel(InputStream in, OutputStream out) {
        this.in = new BufferedReader(new InputStreamReader(in, StandardCharsets.UTF_8));
        this.out = new PrintStream(out, false, StandardCharsets.UTF_8);
    }

    public void send(Object message) {
        out.println(GSON.toJson(message));
        out.flush();
    }

    /** Empty once the other side has gone. */
    public <T> Optional<T> receive(Class<T> type) {
        try {
            return Optional.ofNullable(in.readLine()).map(line -> GSON.fromJson(line, type));
        } catch (IOException e) {
            return Optional.empty();
        }
    }
}
