package dev.weft.console;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HttpListenerTest {
    private static final Duration LONG = Duration.ofMinutes(5);
    private static final Duration SHORT = Duration.ofMillis(500);
    private static final String TOKEN = "Authorization: yes\r\n";
    private static final int LARGE = 16 << 20;

    private final List<Socket> sockets = new ArrayList<>();
    private final Semaphore waiting = new Semaphore(0);
    private final CompletableFuture<Void> goOn = new CompletableFuture<>();
    private HttpListener listener;

    private void listen(int connections, Duration sending, Duration receiving) throws IOException {
        HttpLimits limits = new HttpLimits(connections, sending, receiving, 4 << 20);
        listener = new HttpListener(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, limits, new HttpListener.Service() {
                    @Override
                    public boolean trusts(HttpRequest head) {
                        return head.headers().contains("Authorization");
                    }

                    @Override
                    public Response respond(HttpRequest head, byte[] body) {
                        if (head.uri().equals("/wait")) {
                            waiting.release();
                            goOn.join();
                        }
                        String text = head.uri().equals("/large") ? "x".repeat(LARGE) : head.uri() + " " + body.length;
                        return Response.text(200, "text/plain", text + "$");
                    }
                });
    }

    @AfterEach
    void close() throws IOException {
        goOn.complete(null);
        for (Socket socket : sockets) {
            socket.close();
        }
        listener.close();
    }

    private Socket send(String text) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), listener.port());
        sockets.add(socket);
        socket.setSoTimeout(60_000);
        socket.getOutputStream().write(text.getBytes(US_ASCII));
        return socket;
    }

    private static String request(String path, String headers, int bodyBytes) {
        return "POST " + path + " HTTP/1.1\r\n" + headers + "Content-Length: " + bodyBytes + "\r\n\r\n"
                + "b".repeat(bodyBytes);
    }

    /** Up to the end of an answer, or of the connection. */
    private static String answer(Socket socket) throws IOException {
        StringBuilder text = new StringBuilder();
        try {
            for (int next; (next = socket.getInputStream().read()) >= 0 && next != '$' && next != '}'; ) {
                text.append((char) next);
            }
        } catch (SocketException reset) {
            return text.toString();
        }
        return text.toString();
    }

    private void assertServesOthers() throws IOException {
        assertThat(answer(send(request("/other", "", 0)))).endsWith("/other 0");
    }

    @Test
    void unfinishedHeadsAreBoundedOneByOneAndTogether() throws IOException {
        listen(10_000, LONG, LONG);
        assertThat(answer(send("GET / HTTP/1.1\r\nX: " + "x".repeat(370_000)))).startsWith("HTTP/1.1 431");

        Socket dispatcher =
                send("POST /slow HTTP/1.1\r\n" + TOKEN + "Content-Length: 2\r\nExpect: 100-continue\r\n\r\n");
        assertThat(new String(dispatcher.getInputStream().readNBytes(12), US_ASCII))
                .endsWith("100");
        String unfinished = "GET / HTTP/1.1\r\nX: " + "x".repeat(30_000);
        Socket first = send(unfinished);
        assertServesOthers();
        for (int i = 0; i < 20; i++) {
            send(unfinished);
        }
        assertThat(answer(first)).isEmpty();
        dispatcher.getOutputStream().write(new byte[2]);
        assertThat(answer(dispatcher)).endsWith("/slow 2");
        assertServesOthers();
    }

    @Test
    void largeHeadsDoNotDisplaceAnEarlierCallerThatTakesLittleMemory() throws IOException {
        listen(10_000, LONG, LONG);
        Socket probe = send("");
        assertServesOthers();
        String unfinished = "GET / HTTP/1.1\r\nX: " + "x".repeat(30_000);
        Socket first = send(unfinished);
        assertServesOthers();
        for (int i = 0; i < 20; i++) {
            send(unfinished);
        }
        assertThat(answer(first)).isEmpty();

        probe.getOutputStream().write(request("/ready", "", 0).getBytes(US_ASCII));
        assertThat(answer(probe)).endsWith("/ready 0");
    }

    @Test
    void aCallerThatDoesNotReadIsClosedAndDelaysNobody() throws IOException {
        listen(10_000, LONG, SHORT);
        Socket deaf = send(request("/large", TOKEN, 0));
        assertThat(deaf.getInputStream().read()).isEqualTo('H');
        for (long end = System.nanoTime() + 4 * SHORT.toNanos();
                System.nanoTime() < end;
                LockSupport.parkNanos(50_000_000)) {
            assertServesOthers();
        }
        assertThat(deaf.getInputStream().readAllBytes().length).isLessThan(LARGE);
    }

    @Test
    void aWaitOutlastsTheLimitOnSendingButAnIdleConnectionAndAnUnfinishedRequestDoNot() throws Exception {
        listen(10_000, SHORT, LONG);
        Socket patient = send(request("/wait", TOKEN, 2));
        waiting.acquire();
        assertThat(answer(send(""))).isEmpty();
        assertThat(answer(send("GET / HTTP/1.1\r\n"))).isEmpty();
        goOn.complete(null);
        assertThat(answer(patient)).endsWith("/wait 2");
    }

    @Test
    void atTheLimitOfConnectionsAStrangerMakesRoomAndADispatcherDoesNot() throws Exception {
        listen(2, LONG, LONG);
        Socket dispatcher = send(request("/first", TOKEN, 0));
        assertThat(answer(dispatcher)).endsWith("/first 0");
        Socket stranger = send(request("/second", "", 0));
        assertThat(answer(stranger)).endsWith("/second 0");

        assertThat(answer(send(request("/third", TOKEN, 0)))).endsWith("/third 0");
        assertThat(answer(stranger)).isEmpty();
        assertThat(answer(send(""))).isEmpty();
        dispatcher.getOutputStream().write(request("/again", TOKEN, 0).getBytes(US_ASCII));
        assertThat(answer(dispatcher)).endsWith("/again 0");
    }

    @Test
    void requestsInARowAreAnsweredInOrderAndAStrangersBodyIsNotKept() throws IOException {
        listen(10_000, LONG, LONG);
        Socket socket = send(
                request("/a", TOKEN, 5) + request("/b", "", 0) + request("/c", TOKEN + "Connection: close\r\n", 1));
        assertThat(answer(socket)).endsWith("/a 5");
        assertThat(answer(socket)).endsWith("/b 0");
        assertThat(answer(socket)).endsWith("/c 1");
        assertThat(socket.getInputStream().read()).isNegative();

        Socket stranger = send(request("/d", "", 1 << 20));
        assertThat(answer(stranger)).endsWith("/d 0");
        assertThat(stranger.getInputStream().read()).isNegative();
    }

    @Test
    void largeBodiesAreRefusedPastTheirShareAndSmallOnesAreNot() throws Exception {
        listen(10_000, LONG, LONG);
        assertThat(answer(send("POST / HTTP/1.1\r\n" + TOKEN + "Content-Length: 9000000000\r\n\r\n")))
                .startsWith("HTTP/1.1 413");
        for (int i = 0; i < 5; i++) {
            send(request("/wait", TOKEN, 1 << 20));
            waiting.acquire();
        }
        assertThat(answer(send(request("/more", TOKEN, 1 << 20)))).startsWith("HTTP/1.1 429");
        assertThat(answer(send(request("/small", TOKEN, 100)))).endsWith("/small 100");
    }
}
