package dev.weft.check.record;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** An event as bytes: its place in {@link #TYPES}, then its components in order. Changing either is a new format, but a type may be added at the end. */
final class EventCodec {
    private static final List<Class<? extends Event>> TYPES = List.of(
            Event.Opened.class,
            Event.Closed.class,
            Event.Began.class,
            Event.Ended.class,
            Event.Saw.class,
            Event.Clashed.class,
            Event.Reentered.class,
            Event.Held.class,
            Event.Parked.class,
            Event.Notified.class,
            Event.WokeSpuriously.class,
            Event.Interrupted.class,
            Event.Raised.class,
            Event.Overlapped.class,
            Event.Swept.class,
            Event.Evicted.class,
            Event.Ready.class,
            Event.Owners.class,
            Event.Calls.class,
            Event.Visited.class,
            Event.InterrupterFailed.class,
            Event.Counted.class,
            Event.Limited.class,
            Event.Tried.class,
            Event.Submitted.class,
            Event.Fed.class,
            Event.Compared.class,
            Event.ReaderThrew.class,
            Event.Booked.class,
            Event.Hashed.class);
    private static final List<RecordComponent[]> COMPONENTS =
            TYPES.stream().map(Class::getRecordComponents).toList();
    private static final List<Constructor<?>> CONSTRUCTORS = TYPES.stream()
            .<Constructor<?>>map(type -> type.getConstructors()[0])
            .toList();

    private EventCodec() {}

    static void write(Event event, Out out) {
        int type = TYPES.indexOf(event.getClass());
        out.u8(type);
        for (RecordComponent component : COMPONENTS.get(type)) {
            switch (valueOf(component, event)) {
                case Number number -> out.varint(number.longValue());
                case Boolean flag -> out.bool(flag);
                case String text -> out.string(text);
                case Enum<?> constant -> out.u8(constant.ordinal());
                case long[] numbers -> {
                    out.varint(numbers.length);
                    Arrays.stream(numbers).forEach(out::varint);
                }
                case List<?> names -> {
                    out.varint(names.size());
                    names.forEach(name -> out.string((String) name));
                }
                default -> throw new IllegalArgumentException("cannot record " + component);
            }
        }
    }

    static Event read(In in) {
        int type = in.u8();
        RecordComponent[] components = COMPONENTS.get(type);
        Object[] values = new Object[components.length];
        Arrays.setAll(values, i -> read(components[i].getType(), in));
        try {
            return (Event) CONSTRUCTORS.get(type).newInstance(values);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }

    private static Object read(Class<?> type, In in) {
        if (type == long.class) {
            return in.varint();
        } else if (type == int.class) {
            return in.count();
        } else if (type == boolean.class) {
            return in.bool();
        } else if (type == String.class) {
            return in.string();
        } else if (type == long[].class) {
            long[] numbers = new long[in.count()];
            Arrays.setAll(numbers, _ -> in.varint());
            return numbers;
        } else if (type == List.class) {
            return Stream.generate(in::string).limit(in.count()).toList();
        }
        return type.getEnumConstants()[in.u8()];
    }

    /** One line, with IDs as the judge shows them. */
    static String show(Event event) {
        StringBuilder line = new StringBuilder(event.getClass().getSimpleName());
        for (RecordComponent component : COMPONENTS.get(TYPES.indexOf(event.getClass()))) {
            Object value = valueOf(component, event);
            if (value instanceof long[] ids && event instanceof Event.Saw) {
                value = Arrays.stream(ids).mapToObj(Ids::show).toList();
            } else if (value instanceof long[] numbers) {
                value = Arrays.toString(numbers);
            } else if (Set.of("op", "booking", "write", "holder").contains(component.getName())) {
                value = Ids.show((Long) value);
            }
            line.append(' ').append(component.getName()).append('=').append(value);
        }
        return line.toString().replace('\n', ' ');
    }

    private static Object valueOf(RecordComponent component, Event event) {
        try {
            return component.getAccessor().invoke(event);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }
}
