package dev.weft.values.constant;

import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.graph.ConstantFinder;
import dev.weft.values.graph.GraphCodec;
import dev.weft.values.naming.AppClasses;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.registry.CodecRegistry;
import org.jspecify.annotations.Nullable;

/** All three sorts of constant that keep their identity in a copy. Making one teaches the registry to read them. */
public final class NamedConstants implements ConstantFinder {
    private final Sentinels sentinels;
    private final ImmutableConstants immutables;
    private final ComparedConstants compared;

    public NamedConstants(AppClasses classes, CodecRegistry codecs) {
        sentinels = new Sentinels(classes, codecs);
        GraphCodec contents = new GraphCodec(codecs, sentinels);
        immutables = new ImmutableConstants(classes, codecs, contents);
        compared = new ComparedConstants(
                classes, codecs, contents, (value, plain) -> fixedCodecOf(value, plain, null) != plain);
        codecs.addReader(sentinels::maybeReading);
        codecs.addReader(immutables::maybeReading);
        codecs.addReader(compared::maybeReading);
    }

    @Override
    public @Nullable TypeCodec maybeCompared(Object value, boolean mayRefuse) {
        return compared.maybeCodec(value, mayRefuse);
    }

    @Override
    public boolean mayHaveCompared() {
        return ComparedConstants.any();
    }

    @Override
    public TypeCodec codecOf(Object value, ObjectCodec plain, @Nullable GraphNode holder) {
        TypeCodec codec = fixedCodecOf(value, plain, holder);
        return codec != plain ? codec : sentinels.codecOfCaching(value, plain);
    }

    private TypeCodec fixedCodecOf(Object value, ObjectCodec plain, @Nullable GraphNode holder) {
        TypeCodec codec = sentinels.codecOf(value, plain, holder);
        return codec != plain ? codec : immutables.codecOf(value, plain);
    }
}
