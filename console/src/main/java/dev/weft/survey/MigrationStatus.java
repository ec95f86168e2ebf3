package dev.weft.survey;

import dev.weft.inspect.MigrationProgress;
import dev.weft.inspect.MigrationProgress.Skipped;
import dev.weft.inspect.Query;
import dev.weft.membership.protocol.ClusterStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sum of the nodes' {@link MigrationProgress}, which explains the numbers.
 *
 * @param finished whether every object of every shard is known to have been tried
 */
public record MigrationStatus(
        boolean finished,
        int shardsDone,
        long migrated,
        long waiting,
        long skipped,
        List<Skipped> skippedObjects,
        @Nullable String refusal) {
    /** Asks the nodes that the controllers hear. See {@link Query.Migration} for {@code acceptsApp}. */
    public static MigrationStatus of(Survey survey, boolean acceptsApp) throws InterruptedException {
        ClusterStatus cluster = survey.status();
        MigrationProgress sum =
                survey.ask(survey.heardNodes(), new Query.Migration(acceptsApp), MigrationProgress::read).stream()
                        .map(Survey.From::row)
                        .reduce(MigrationProgress.NONE, MigrationProgress::plus);
        return new MigrationStatus(
                cluster.shards() > 0 && sum.shardsDone() == cluster.shards(),
                sum.shardsDone(),
                sum.migrated(),
                sum.waiting(),
                sum.skipped(),
                sum.skippedObjects(),
                sum.refusal().isEmpty() ? null : sum.refusal());
    }
}
