package dev.weft.values.jdk;

import static dev.weft.values.codec.FunctionCodec.mutable;
import static dev.weft.values.codec.FunctionCodec.value;

import dev.weft.jdk.JdkField;
import dev.weft.values.codec.FunctionCodec;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.codec.WriteContext;
import dev.weft.values.format.Primitive;
import dev.weft.values.format.Text;
import dev.weft.values.format.ValueException;
import dev.weft.values.identity.IdentityHashes;
import dev.weft.values.naming.AppClasses;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.io.File;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.charset.Charset;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.sql.Timestamp;
import java.util.BitSet;
import java.util.Currency;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Numbers, names and other JDK classes that have no parts. */
@SuppressWarnings({"JavaUtilDate", "JdkObsolete"})
final class JdkValues {

    private JdkValues() {}

    static @Nullable TypeCodec maybeCodec(String name, AppClasses classes) {
        return switch (name) {
            case "java.lang.Byte", "java.lang.Short", "java.lang.Character", "java.lang.Float", "java.lang.Double" -> {
                Primitive primitive = Primitive.ofBox(Classes.jdkClass(name));
                yield value(
                        name,
                        (v, w) -> primitive.write(w.out(), Primitive.bits(v)),
                        (in, r) -> primitive.box(primitive.read(in)));
            }
            case "java.math.BigInteger" -> value(name, JdkValues::write, (in, r) -> integer(in.bytes()));
            case "java.math.BigDecimal" ->
                value(
                        name,
                        (BigDecimal v, WriteContext w) ->
                                write(v.unscaledValue(), w).i32(v.scale()),
                        (in, r) -> decimal(integer(in.bytes()), in.i32()));
            case "java.math.MathContext" -> text(name, MathContext::toString, JdkValues::context);
            case "java.util.UUID" ->
                value(
                        name,
                        (UUID v, WriteContext w) ->
                                w.out().i64(v.getMostSignificantBits()).i64(v.getLeastSignificantBits()),
                        (in, r) -> new UUID(in.i64(), in.i64()));
            case "java.lang.Class" ->
                FunctionCodec.<Class<?>>value(
                        name,
                        (v, w) -> w.text(classes.requireNamed(v).getName()),
                        (in, r) -> classes.classNamed(Text.read(in)));
            case "java.net.URI" -> value(name, Uris::write, (in, r) -> Uris.read(in));
            case "java.net.Inet4Address", "java.net.Inet6Address" ->
                value(name, (InetAddress v, WriteContext w) -> writeAddress(v, w), (in, r) -> readAddress(in));
            case "java.net.InetSocketAddress" ->
                value(name, JdkValues::writeSocketAddress, (in, r) -> readSocketAddress(in));
            case "java.io.File" -> text(name, File::getPath, File::new);
            case "java.nio.file.Path" -> text(name, JdkValues::pathName, Path::of);
            case "java.nio.charset.Charset" -> text(name, Charset::name, Charset::forName);
            case "java.util.Currency" -> {
                IdentityHashes.fixCurrencies();
                yield text(name, Currency::getCurrencyCode, Currency::getInstance);
            }

            case "java.util.Locale" -> value(name, JdkValues::writeLocale, (in, r) -> readLocale(in));
            case "java.util.regex.Pattern" -> value(name, JdkValues::writePattern, (in, r) -> readPattern(in));
            case JdkTypes.PATTERN ->
                FunctionCodec.<Pattern>object(
                        name,
                        TypeCodec.IMMUTABLE,
                        FunctionCodec.headOnly(JdkValues::writePattern),
                        (head, parts, reader) -> readPattern(head),
                        (pattern, node) -> {});
            case "java.lang.StackTraceElement" -> new StackFrameCodec();
            case "java.lang.StringBuilder" ->
                mutable(
                        name,
                        StringBuilder::new,
                        JdkValues::writeChars,
                        (v, in) -> v.replace(0, v.length(), Text.read(in)));
            case "java.lang.StringBuffer" -> stringBuffers(name);
            case "java.util.BitSet" ->
                mutable(
                        name,
                        BitSet::new,
                        (v, w) -> {
                            w.need(v.length() / 8);
                            w.out().bytes(v.toByteArray());
                        },
                        (v, in) -> {
                            v.clear();
                            v.or(BitSet.valueOf(in.bytes()));
                        });
            case "java.util.Date" -> date(name, () -> new Date(0));
            case "java.sql.Date" -> date(name, () -> new java.sql.Date(0));
            case "java.sql.Time" -> date(name, () -> new java.sql.Time(0));
            case "java.sql.Timestamp" ->
                mutable(
                        name,
                        () -> new Timestamp(0),
                        (v, w) -> w.out().i64(v.getTime()).i32(v.getNanos()),
                        (v, in) -> {
                            v.setTime(in.i64());
                            v.setNanos(in.i32());
                        });
            case "java.util.SplittableRandom" -> splittableRandoms(name);
            default -> name.equals(Loggers.SLF4J) ? loggers(name, classes) : null;
        };
    }

    /** The flags that a pattern was compiled with; {@link Pattern#flags} mixes in those that it sets inline. */
    private static final class PatternFlags {
        static final FieldSlot SLOT = FieldSlot.of(JdkField.PATTERN_FLAGS);
    }

    private static void writePattern(Pattern pattern, WriteContext writer) {
        writer.text(pattern.pattern());
        writer.out().i32((int) PatternFlags.SLOT.bits(pattern));
    }

    private static Pattern readPattern(In head) {
        return Pattern.compile(Text.read(head), head.i32());
    }

    private static <T> TypeCodec text(String name, Function<T, String> print, Function<String, T> parse) {
        return FunctionCodec.<T>value(name, (v, w) -> w.text(print.apply(v)), (in, r) -> parse.apply(Text.read(in)));
    }

    private static TypeCodec loggers(String name, AppClasses classes) {
        return value(
                name,
                (v, w) -> w.text(
                        Loggers.nameOf(classes.classNamed(Loggers.SLF4J), classes.classNamed(Loggers.FACTORY), v)),
                (in, r) -> Loggers.named(classes.classNamed(Loggers.FACTORY), Text.read(in)));
    }

    private static TypeCodec date(String name, Supplier<Date> empty) {
        return mutable(name, empty, (v, w) -> w.out().i64(v.getTime()), (v, in) -> v.setTime(in.i64()));
    }

    private static TypeCodec splittableRandoms(String name) {
        FieldSlot seed = FieldSlot.of(JdkField.RANDOM_SEED);
        FieldSlot gamma = FieldSlot.of(JdkField.RANDOM_GAMMA);
        return mutable(
                name,
                () -> new SplittableRandom(0),
                (v, w) -> w.out().i64(seed.bits(v)).i64(gamma.bits(v)),
                (v, in) -> {
                    seed.setBits(v, in.i64());
                    gamma.setBits(v, in.i64());
                });
    }

    /** {@code valueOf} gives the constants themselves, which a compare-and-set may expect. */
    private static BigInteger integer(byte[] bytes) {
        BigInteger value = new BigInteger(bytes);
        return bytes.length == 1 ? BigInteger.valueOf(value.longValue()) : value;
    }

    private static MathContext context(String text) {
        return JdkConstants.among(
                new MathContext(text),
                MathContext.UNLIMITED,
                MathContext.DECIMAL32,
                MathContext.DECIMAL64,
                MathContext.DECIMAL128);
    }

    private static BigDecimal decimal(BigInteger unscaled, int scale) {
        return unscaled.bitLength() < Long.SIZE
                ? BigDecimal.valueOf(unscaled.longValue(), scale)
                : new BigDecimal(unscaled, scale);
    }

    private static Out write(BigInteger value, WriteContext writer) {
        writer.need(value.bitLength() / 8);
        return writer.out().bytes(value.toByteArray());
    }

    /**
     * A StringBuffer is read without its monitor, and never refilled; see {@link JdkCollections}. All its methods lock, so a
     * StringBuilder borrows the fields that both inherit. With {@code maybeLatin1} the JDK notes that the last wide
     * character may have been deleted. Without it, {@code toString} could give a string that does not equal its own text.
     */
    private static TypeCodec stringBuffers(String name) {
        List<FieldSlot> slots = Stream.of(
                        JdkField.STRING_BUILDER_VALUE,
                        JdkField.STRING_BUILDER_CODER,
                        JdkField.STRING_BUILDER_COUNT,
                        JdkField.STRING_BUILDER_MAYBE_LATIN_1)
                .map(FieldSlot::of)
                .toList();
        return FunctionCodec.<StringBuffer>object(
                name,
                0,
                FunctionCodec.headOnly((buffer, writer) -> {
                    @SuppressWarnings("UnnecessaryStringBuilder") // it takes over the buffer's insides
                    StringBuilder view = new StringBuilder(0);
                    slots.forEach(slot -> slot.copy(buffer, view));
                    writeChars(view, writer);
                }),
                (head, parts, reader) -> new StringBuffer(),
                (buffer, node) -> buffer.append(Text.read(node.head())));
    }

    private static void writeChars(CharSequence chars, WriteContext writer) {
        writer.need(chars.length());
        writer.text(chars.toString());
    }

    private static String pathName(Path path) {
        if (path.getFileSystem() != java.nio.file.FileSystems.getDefault()) {
            throw new ValueException("the path belongs to a file system that only this process has open. Use its URI");
        }
        try {
            if (Path.of(path.toString()).equals(path)) {
                return path.toString();
            }
        } catch (InvalidPathException _) {
            // Its text cannot be encoded again.
        }
        throw new ValueException(
                "the path's name is not in this process's encoding, so its text names another file. Use its URI");
    }

    /** A language tag cannot hold every locale that {@link Locale#of} makes, and those three names hold no script. */
    private static void writeLocale(Locale locale, WriteContext writer) {
        Locale named = Locale.of(locale.getLanguage(), locale.getCountry(), locale.getVariant());
        // For two old variants, of Thai and Japanese, the JDK adds an extension by itself.
        boolean stripped = named.hasExtensions() && locale.equals(named.stripExtensions());
        boolean plain = stripped || locale.equals(named);
        writer.out().bool(plain);
        if (plain) {
            writer.out()
                    .string(locale.getLanguage())
                    .string(locale.getCountry())
                    .string(locale.getVariant());
        } else {
            writer.out().string(locale.toLanguageTag());
        }
        if (stripped) {
            writer.out().bool(true);
        }
    }

    private static Locale readLocale(In in) {
        Locale locale =
                in.bool() ? Locale.of(in.string(), in.string(), in.string()) : Locale.forLanguageTag(in.string());
        return in.remaining() > 0 ? locale.stripExtensions() : locale;
    }

    /** Neither this nor its reader looks anything up. Only toString gives the host's name without doing so. */
    private static void writeAddress(InetAddress address, WriteContext writer) {
        String text = address.toString();
        writer.text(text.substring(0, text.lastIndexOf('/')));
        writer.out().bytes(address.getAddress()).varint(address instanceof Inet6Address six ? six.getScopeId() : 0);
    }

    private static InetAddress readAddress(In in) {
        String name = Text.read(in);
        String host = name.isEmpty() ? null : name;
        byte[] bytes = in.bytes();
        int scope = in.count();
        try {
            return bytes.length == Integer.BYTES
                    ? InetAddress.getByAddress(host, bytes)
                    : Inet6Address.getByAddress(host, bytes, scope == 0 ? -1 : scope);
        } catch (UnknownHostException e) {
            throw new IllegalArgumentException("malformed input: an address of " + bytes.length + " bytes", e);
        }
    }

    private static void writeSocketAddress(InetSocketAddress address, WriteContext writer) {
        writer.out().bool(address.isUnresolved());
        if (address.isUnresolved()) {
            writer.text(address.getHostString());
        } else {
            writeAddress(address.getAddress(), writer);
        }
        writer.out().varint(address.getPort());
    }

    private static InetSocketAddress readSocketAddress(In in) {
        return in.bool()
                ? InetSocketAddress.createUnresolved(Text.read(in), in.count())
                : new InetSocketAddress(readAddress(in), in.count());
    }
}
