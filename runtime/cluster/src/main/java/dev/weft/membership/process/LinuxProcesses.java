package dev.weft.membership.process;

import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The process table in {@code /proc}. Where that cannot be trusted nothing is provable, and a crash costs a lease. */
public final class LinuxProcesses implements Processes {
    private static final Logger log = LoggerFactory.getLogger(LinuxProcesses.class);
    private static final Path PROC = Path.of("/proc");
    private static final Path OWN = PROC.resolve("self");
    private static final ProcessId SELF = identify();

    private final Path table;
    private final NullSignal signal = new NullSignal();

    public LinuxProcesses() {
        this(PROC);
    }

    LinuxProcesses(Path table) {
        this.table = table;
    }

    public static ProcessId self() {
        return SELF;
    }

    @Override
    public boolean isGone(ProcessId process) {
        if (!SELF.sees(process)) {
            return false;
        }
        try {
            Stat stat = Stat.of(table, process.pid());
            // The first thread can be a zombie while others still run.
            return stat.started != process.started() || (stat.zombie && stat.threads <= 1);
        } catch (NoSuchFileException e) {
            // With hidepid, the table also leaves out live processes of this user, such as those of another group.
            return signal.findsNoProcess(process.pid());
        } catch (IOException e) {
            return false;
        }
    }

    /**
     * The host is everything that could make two processes see different tables: the boot; the pid and time namespaces;
     * the user, since {@code hidepid} hides other users' processes; and the addresses, since virtual machines that were
     * restored from one snapshot share all the rest.
     */
    private static ProcessId identify() {
        long pid = ProcessHandle.current().pid();
        try {
            if (!Files.readSymbolicLink(OWN).toString().equals(Long.toString(pid))) {
                throw new IOException("/proc belongs to another pid namespace");
            }
            Path time = OWN.resolve("ns/time");
            List<Object> host = List.of(
                    Files.readString(Path.of("/proc/sys/kernel/random/boot_id")),
                    Files.readSymbolicLink(OWN.resolve("ns/pid")),
                    Files.isSymbolicLink(time) ? Files.readSymbolicLink(time) : "",
                    Files.getAttribute(OWN, "unix:uid"),
                    NetworkInterface.networkInterfaces()
                            .flatMap(NetworkInterface::inetAddresses)
                            .map(InetAddress::getHostAddress)
                            .sorted()
                            .toList());
            UUID hash = UUID.nameUUIDFromBytes(host.toString().getBytes(StandardCharsets.UTF_8));
            return new ProcessId(hash.toString(), pid, Stat.of(pid).started);
        } catch (IOException e) {
            log.info("Crashes on this host cannot be proved, so each will cost a lease: {}", e.toString());
            return new ProcessId("", pid, 0);
        }
    }

    /** Fields 3, 20 and 22 of {@code /proc/PID/stat}. */
    record Stat(boolean zombie, long threads, long started) {
        static Stat of(long pid) throws IOException {
            return of(PROC, pid);
        }

        static Stat of(Path table, long pid) throws IOException {
            String line = Files.readString(table.resolve(pid + "/stat"), StandardCharsets.ISO_8859_1);
            // Field 2 is the command's name, in parentheses, and may contain anything.
            String[] fields = line.substring(line.lastIndexOf(')') + 1).strip().split(" ", -1);
            if (fields.length < 20) {
                throw new IOException("unreadable status of process " + pid);
            }
            boolean zombie = fields[0].equals("Z") || fields[0].equals("X");
            return new Stat(zombie, Long.parseLong(fields[17]), Long.parseLong(fields[19]));
        }
    }
}
