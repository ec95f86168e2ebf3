package dev.weft.replication;

import static dev.weft.replication.Timeline.MILLI;
import static dev.weft.store.log.Rig.put;
import static dev.weft.store.log.Rig.ref;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.store.log.Rig;
import dev.weft.wire.Out;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two shards that have never opened, whose values have versions that name each other's records. */
class OldVersionsTest {
    /** Each shard's first term ends at this index. */
    private static final int KEYS = 400;

    private static final int VERSIONS = 3;

    private final Cluster cluster = new Cluster(1, 3, 3, 2);

    OldVersionsTest() {
        cluster.writing = false;
        cluster.controllers.clears = false;
        cluster.ledgers.forEach(ledger -> ledger.waived = true);
        cluster.time.run(2_000 * MILLI);
        for (FakeNode node : cluster.nodes) {
            node.run(() -> {
                for (int key = 0; key < KEYS; key++) {
                    put(node.store.copy(0), ref(key), oldValue(1, key));
                    put(node.store.copy(1), ref(key), oldValue(0, key));
                }
            });
        }
        cluster.time.run(2_000 * MILLI);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachValueIsServedAsBeforeItsFirstVoidVersion(boolean crashesHalfWay) {
        cutPower();
        if (crashesHalfWay) {
            long bytes = cluster.nodes.getFirst().store.copy(0).bytes();
            cluster.await(
                    "a settled value",
                    () -> cluster.nodes.stream()
                            .allMatch(node -> node.store.copy(0).bytes() < bytes));
            cutPower();
        }
        cluster.controllers.clears = true;
        cluster.await("service", () -> cluster.served(0) && cluster.served(1));
        for (int shard = 0; shard < 2; shard++) {
            for (int key = 0; key < KEYS; key++) {
                byte[] state = state(key, firstVoid(key) - 1);
                assertThat(cluster.primary(shard).shards.read(shard, ref(key)))
                        .isEqualTo(Arrays.copyOf(state, state.length + Integer.BYTES));
            }
        }
    }

    @Test
    void whatAnAcceptedLossTookMakesNoVersionOfAnotherShardVoid() {
        cluster.nodes.forEach(node -> node.run(() -> node.store.drop(1)));
        cluster.time.run(2_000 * MILLI);
        cutPower();
        cluster.controllers.clears = true;
        assertThat(cluster.time.runUntil(() -> cluster.served(0), 5_000 * MILLI))
                .isFalse();
        assertThat(cluster.controllers.placer.acceptDataLoss()).isEqualTo(1);
        cluster.controllers.commit();
        cluster.await("service", () -> cluster.served(0));
        for (int key = 0; key < KEYS; key++) {
            assertThat(cluster.primary(0).shards.read(0, ref(key))).startsWith(state(key, VERSIONS));
        }
    }

    private void cutPower() {
        cluster.nodes.forEach(FakeNode::crash);
        cluster.controllers.restart(cluster.controllers.backUp());
        cluster.restartTheDead();
    }

    /** Versions count from 1. Some keys have no void one. */
    private static int firstVoid(int key) {
        return 1 + key % (VERSIONS + 1);
    }

    private static byte[] state(int key, int version) {
        return (".".repeat(2_000) + key + " at version " + version).getBytes(UTF_8);
    }

    private static byte[] oldValue(int otherShard, int key) {
        byte[] newest = state(key, VERSIONS);
        Out value = Out.holding(newest);
        for (int version = 1; version <= VERSIONS; version++) {
            value.varint(1).varint(otherShard).varint(1).varint(version == firstVoid(key) ? KEYS + 1 : KEYS);
            value.bytes(Rig.patch(state(key, version), state(key, version - 1)));
        }
        return value.i32(value.size() - newest.length).toBytes();
    }
}
