package dev.weft.net;

import java.security.Security;

/**
 * How long the JVM remembers a name's address. A machine may return at a new address under its name, and a member that
 * went on dialling the old one for the default 30 s would be evicted.
 */
public final class HostNames {
    private static final String FAILURES = "networkaddress.cache.negative.ttl";

    private HostNames() {}

    /** Call this before the JVM's first lookup. What the user has set stays. */
    public static void cacheBriefly() {
        System.getProperties().putIfAbsent("sun.net.inetaddr.ttl", "1");
        // The application's own lookups keep the 30 s that they would have had, if the name server fails.
        System.getProperties().putIfAbsent("sun.net.inetaddr.stale.ttl", "30");
        // The JDK's own java.security has this value, which overrides any system property.
        if ("10".equals(Security.getProperty(FAILURES))) {
            Security.setProperty(FAILURES, "1");
        }
    }
}
