package dev.weft.bench.operations;

import dev.weft.local.UserError;
import dev.weft.model.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.ThreadLocalRandom;

/** Reads random parcels over HTTP, one at a time on each connection. It shares the cores with the cluster, so it is one thread with no library. */
final class HttpLoad implements AutoCloseable {
    private static final int CONNECTIONS = 128;
    private static final int SECONDS = 5;

    private static final class Caller {
        final ByteBuffer answer = ByteBuffer.allocate(4096);
        int parcel;
    }

    private final Selector selector = Selector.open();
    private final String token;
    private final int parcels;

    HttpLoad(Address console, String token, int parcels) throws IOException {
        this.token = token;
        this.parcels = parcels;
        for (int i = 0; i < CONNECTIONS; i++) {
            SocketChannel channel = SocketChannel.open(new InetSocketAddress(console.host(), console.port()));
            ask(channel.configureBlocking(false).register(selector, SelectionKey.OP_READ, new Caller()));
        }
    }

    long rate() throws IOException {
        long answers = 0;
        for (long end = System.nanoTime() + SECONDS * 1_000_000_000L; System.nanoTime() - end < 0; ) {
            selector.select(100);
            for (SelectionKey key : selector.selectedKeys()) {
                if (hasAnswer(key)) {
                    answers++;
                    ask(key);
                }
            }
            selector.selectedKeys().clear();
        }
        return answers / SECONDS;
    }

    private void ask(SelectionKey key) throws IOException {
        Caller caller = (Caller) key.attachment();
        caller.parcel = ThreadLocalRandom.current().nextInt(parcels);
        caller.answer.clear();
        String body = "{\"class\":\"dev.weft.bench.operations.app.Parcel\",\"key\":\"" + caller.parcel
                + "\",\"method\":\"customer\"}";
        String request = "POST /v1/run HTTP/1.1\r\nHost: weft\r\nAuthorization: Bearer " + token
                + "\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
        ((SocketChannel) key.channel()).write(ByteBuffer.wrap(request.getBytes(StandardCharsets.UTF_8)));
    }

    private static boolean hasAnswer(SelectionKey key) throws IOException {
        Caller caller = (Caller) key.attachment();
        boolean isClosed = ((SocketChannel) key.channel()).read(caller.answer) < 0;
        String answer = new String(caller.answer.array(), 0, caller.answer.position(), StandardCharsets.UTF_8);
        boolean isWhole = answer.endsWith("}\n");
        if (isClosed || (isWhole && !answer.endsWith("\"result\":\"customer " + caller.parcel + "\"}\n"))) {
            throw new UserError("wrong answer for parcel " + caller.parcel + ": " + answer);
        }
        return isWhole;
    }

    @Override
    public void close() throws IOException {
        for (SelectionKey key : selector.keys()) {
            key.channel().close();
        }
        selector.close();
    }
}
