package dev.weft.bench.operations;

import dev.weft.local.Lifetime;
import dev.weft.local.UserError;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.rmi.Remote;
import java.rmi.RemoteException;
import java.rmi.server.UnicastRemoteObject;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/** The same call as {@code Counter.echo} over Java RMI, between two plain JVMs on the loopback. */
public final class Rmi {
    private static final long WARM_UP_NANOS = 2_000_000_000;
    private static final int CALLS = 20_000;

    private Rmi() {}

    /** The remote object. */
    public interface Echo extends Remote {
        long echo(long value) throws RemoteException;
    }

    static String time() throws IOException {
        Process server = start("serve");
        try {
            Process caller = start("call");
            server.getInputStream().transferTo(caller.getOutputStream());
            caller.getOutputStream().close();
            return Optional.ofNullable(caller.inputReader().readLine()).orElseThrow(() -> new UserError("RMI failed"));
        } finally {
            server.destroy();
        }
    }

    private static Process start(String role) {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        return Lifetime.OWNED.start(new ProcessBuilder(
                        java,
                        "-Djava.rmi.server.hostname=127.0.0.1",
                        "-cp",
                        Lab.app().toString(),
                        Rmi.class.getName(),
                        role)
                .redirectError(ProcessBuilder.Redirect.INHERIT));
    }

    @SuppressWarnings("ClosingStandardOutputStreams") // which tells the parent that it has the whole stub
    public static void main(String[] args) throws Exception {
        if (args[0].equals("call")) {
            call((Echo) new ObjectInputStream(System.in).readObject());
            return;
        }
        Echo echo = value -> value;
        try (ObjectOutputStream out = new ObjectOutputStream(System.out)) {
            out.writeObject(UnicastRemoteObject.exportObject(
                    echo, 0, null, port -> new ServerSocket(port, 0, InetAddress.getLoopbackAddress())));
        }
        System.in.read();
        UnicastRemoteObject.unexportObject(echo, true);
    }

    private static void call(Echo echo) throws RemoteException {
        for (long end = System.nanoTime() + WARM_UP_NANOS; System.nanoTime() - end < 0; ) {
            timeCall(echo);
        }
        long[] nanos = new long[CALLS];
        for (int i = 0; i < CALLS; i++) {
            nanos[i] = timeCall(echo);
        }
        Arrays.sort(nanos);
        System.out.printf(
                Locale.ROOT, "p50 %.1f us, p99 %.1f us%n", nanos[CALLS / 2] / 1e3, nanos[CALLS * 99 / 100] / 1e3);
    }

    private static long timeCall(Echo echo) throws RemoteException {
        long start = System.nanoTime();
        if (echo.echo(17) != 17) {
            throw new AssertionError("wrong answer: an echo");
        }
        return System.nanoTime() - start;
    }
}
