package dev.weft.cli.setup;

import dev.weft.local.UserError;
import dev.weft.model.Address;
import java.net.InetAddress;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads the controllers' addresses for a new cluster. They can never change, so only those pass that work everywhere:
 * in the URIs of the controllers' log, and as names in a certificate.
 */
final class ControllerAddresses {
    static final int DEFAULT_PORT = 7400;

    private static final Pattern ADDRESS = Pattern.compile("(\\[[0-9a-f:.]+]|[^:\\[\\]]+)(:[0-9]+)?");
    private static final Pattern IPV4 = Pattern.compile("(0|[1-9][0-9]*)(\\.(0|[1-9][0-9]*)){3}");
    private static final String LABEL = "[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?";

    /** In a URI, the last of several labels starts with a letter. */
    private static final Pattern NAME =
            Pattern.compile("(?=.{1,253}$)(?![0-9]+$)((" + LABEL + "\\.)+(?=[a-z]))?" + LABEL);

    private ControllerAddresses() {}

    /** Looks up no name, since the machines need not exist yet. */
    static List<Address> parse(List<String> texts) {
        List<Address> addresses = texts.stream().map(ControllerAddresses::parse).toList();
        List<InetAddress> literals = addresses.stream()
                .flatMap(address -> literal(address.host()).stream())
                .toList();
        if (literals.stream().map(InetAddress::isLoopbackAddress).distinct().count() > 1) {
            throw new UserError("other machines cannot reach a controller on loopback; put all of " + addresses
                    + " on loopback, or none");
        }
        return addresses;
    }

    private static Address parse(String text) {
        Matcher parts = ADDRESS.matcher(text.strip().toLowerCase(Locale.ROOT));
        if (!parts.matches()) {
            throw new UserError("a controller's address looks like host, host:7400 or, for IPv6, [fd00::1]:7400, not \""
                    + text + "\"");
        }
        String host = parts.group(1);
        Optional<InetAddress> literal = literal(host);
        if (literal.isEmpty() && !NAME.matcher(host).matches()) {
            throw new UserError("a controller cannot use the host \"" + host + "\"; give its IP address, or a name of"
                    + " letters, digits and hyphens, with dots between its parts and a letter first in the last part");
        }
        if (literal.filter(ip -> ip.isAnyLocalAddress() || ip.isMulticastAddress())
                .isPresent()) {
            throw new UserError(host + " is not one machine's address; give the one by which the others reach it");
        }
        Address address = UserError.ifRefused(
                () -> Address.parse(host + (parts.group(2) == null ? ":" + DEFAULT_PORT : parts.group(2))));
        if (address.port() == 0) {
            throw new UserError("members must know where the controllers are, so give each a port other than 0");
        }
        return address;
    }

    private static Optional<InetAddress> literal(String host) {
        try {
            return switch (host) {
                case "localhost" -> Optional.of(InetAddress.getLoopbackAddress());
                case String ip
                when ip.startsWith("[") || IPV4.matcher(ip).matches() -> Optional.of(InetAddress.ofLiteral(ip));
                default -> Optional.empty();
            };
        } catch (IllegalArgumentException _) {
            return Optional.empty();
        }
    }
}
