package dev.weft.values.jdk;

import static dev.weft.values.codec.FunctionCodec.value;
import static dev.weft.values.jdk.JdkConstants.among;

import dev.weft.values.codec.TypeCodec;
import dev.weft.values.codec.WriteContext;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import org.jspecify.annotations.Nullable;

/** The value classes of {@code java.time}. */
final class JdkTime {
    private JdkTime() {}

    static @Nullable TypeCodec maybeCodec(String name) {
        return switch (name.substring("java.time.".length())) {
            case "Instant" ->
                value(
                        name,
                        (Instant v, WriteContext w) ->
                                w.out().i64(v.getEpochSecond()).i32(v.getNano()),
                        (in, r) -> among(Instant.ofEpochSecond(in.i64(), in.i32()), Instant.MIN, Instant.MAX));
            case "Duration" ->
                value(
                        name,
                        (Duration v, WriteContext w) ->
                                w.out().i64(v.getSeconds()).i32(v.getNano()),
                        (in, r) -> Duration.ofSeconds(in.i64(), in.i32()));
            case "Period" ->
                value(
                        name,
                        (Period v, WriteContext w) ->
                                w.out().i32(v.getYears()).i32(v.getMonths()).i32(v.getDays()),
                        (in, r) -> Period.of(in.i32(), in.i32(), in.i32()));
            case "LocalDate" ->
                value(
                        name,
                        (LocalDate v, WriteContext w) -> w.out().i64(v.toEpochDay()),
                        (in, r) ->
                                among(LocalDate.ofEpochDay(in.i64()), LocalDate.MIN, LocalDate.MAX, LocalDate.EPOCH));
            case "LocalTime" ->
                value(
                        name,
                        (LocalTime v, WriteContext w) -> w.out().i64(v.toNanoOfDay()),
                        (in, r) -> among(LocalTime.ofNanoOfDay(in.i64()), LocalTime.MAX));
            case "LocalDateTime" ->
                value(
                        name,
                        (LocalDateTime v, WriteContext w) -> write(v, w),
                        (in, r) -> among(local(in), LocalDateTime.MIN, LocalDateTime.MAX));
            case "OffsetTime" ->
                value(
                        name,
                        (OffsetTime v, WriteContext w) -> w.out()
                                .i64(v.toLocalTime().toNanoOfDay())
                                .i32(v.getOffset().getTotalSeconds()),
                        (in, r) -> among(
                                OffsetTime.of(LocalTime.ofNanoOfDay(in.i64()), offset(in)),
                                OffsetTime.MIN,
                                OffsetTime.MAX));
            case "OffsetDateTime" ->
                value(
                        name,
                        (OffsetDateTime v, WriteContext w) ->
                                write(v.toLocalDateTime(), w).i32(v.getOffset().getTotalSeconds()),
                        (in, r) -> among(
                                OffsetDateTime.of(local(in), offset(in)), OffsetDateTime.MIN, OffsetDateTime.MAX));
            case "ZonedDateTime" ->
                value(
                        name,
                        (ZonedDateTime v, WriteContext w) -> write(v.toLocalDateTime(), w)
                                .i32(v.getOffset().getTotalSeconds())
                                .string(v.getZone().getId()),
                        (in, r) -> ZonedDateTime.ofInstant(local(in), offset(in), ZoneId.of(in.string())));
            case "ZoneId" ->
                value(name, (ZoneId v, WriteContext w) -> w.out().string(v.getId()), (in, r) -> ZoneId.of(in.string()));
            case "Year" ->
                value(name, (Year v, WriteContext w) -> w.out().i32(v.getValue()), (in, r) -> Year.of(in.i32()));
            case "YearMonth" ->
                value(
                        name,
                        (YearMonth v, WriteContext w) ->
                                w.out().i32(v.getYear()).u8(v.getMonthValue()),
                        (in, r) -> YearMonth.of(in.i32(), in.u8()));
            case "MonthDay" ->
                value(
                        name,
                        (MonthDay v, WriteContext w) ->
                                w.out().u8(v.getMonthValue()).u8(v.getDayOfMonth()),
                        (in, r) -> MonthDay.of(in.u8(), in.u8()));
            default -> null;
        };
    }

    private static Out write(LocalDateTime value, WriteContext writer) {
        return writer.out()
                .i64(value.toLocalDate().toEpochDay())
                .i64(value.toLocalTime().toNanoOfDay());
    }

    private static LocalDateTime local(In in) {
        return LocalDateTime.of(LocalDate.ofEpochDay(in.i64()), LocalTime.ofNanoOfDay(in.i64()));
    }

    private static ZoneOffset offset(In in) {
        return ZoneOffset.ofTotalSeconds(in.i32());
    }
}
