package dev.weft.values.reflect;

import dev.weft.jdk.JdkClass;
import java.util.Set;

/** The JDK's immutable classes, by name. */
public final class JdkValues {
    private static final Set<String> NAMES = Set.of("""
            java.lang.String java.lang.Boolean java.lang.Character java.lang.Byte java.lang.Short java.lang.Integer
            java.lang.Long java.lang.Float java.lang.Double java.lang.Class java.math.BigDecimal java.math.BigInteger
            java.math.MathContext java.util.UUID java.util.Locale java.util.Currency java.util.HexFormat
            java.util.OptionalInt java.util.OptionalLong java.util.OptionalDouble java.util.regex.Pattern java.net.URI
            java.time.Instant java.time.Duration java.time.Period java.time.LocalDate java.time.LocalTime
            java.time.LocalDateTime java.time.OffsetTime java.time.OffsetDateTime java.time.ZonedDateTime java.time.Year
            java.time.YearMonth java.time.MonthDay java.time.ZoneId java.time.ZoneOffset
            java.time.format.DateTimeFormatter java.io.File java.net.Inet4Address java.net.Inet6Address
            java.net.InetSocketAddress""".split("\\s+"));

    private JdkValues() {}

    public static boolean contains(String className) {
        return NAMES.contains(className) || className.equals(JdkClass.ZONE_REGION.className());
    }
}
