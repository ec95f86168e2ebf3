package dev.weft.peers.hazelcast;

import com.hazelcast.core.Hazelcast;
import com.hazelcast.core.HazelcastInstance;
import com.hazelcast.map.IMap;
import com.hazelcast.transaction.TransactionContext;
import com.hazelcast.transaction.TransactionOptions;
import com.hazelcast.transaction.TransactionalMap;
import dev.weft.bench.load.Driver;
import dev.weft.bench.load.Planner;
import dev.weft.bench.load.Region;
import dev.weft.bench.load.Trip;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * Plans from a lite member. The plan stays here and takes each lock remotely, so its callback is a second write to a
 * key that it holds. An object is 200 bytes: a counter, a ring of 16 plan IDs, and padding.
 */
public final class HazelcastPlanner implements Planner {
    private static final int STATE_BYTES = 200;
    private static final int RING = 16;

    /** Beyond this, more plans at once only add to the waits for locks. Later ones queue, timed from when due. */
    private static final int IN_FLIGHT = 512;

    private static final TransactionOptions ONE_PHASE =
            new TransactionOptions().setTransactionType(TransactionOptions.TransactionType.ONE_PHASE);

    private final HazelcastInstance hazelcast;
    private final IMap<Integer, byte[]> objects;
    private final ExecutorService threads =
            Executors.newFixedThreadPool(IN_FLIGHT, Thread.ofVirtual().factory());

    private HazelcastPlanner(HazelcastInstance hazelcast) {
        this.hazelcast = hazelcast;
        this.objects = hazelcast.getMap(HazelcastServer.MAP);
    }

    public static void main(String[] args) throws IOException, InterruptedException {
        Driver.serve(new HazelcastPlanner(
                Hazelcast.newHazelcastInstance(HazelcastServer.config(args, 2).setLiteMember(true))));
    }

    @Override
    public Supplier<String> start(Runnable task) {
        threads.execute(task);
        return task::toString;
    }

    @Override
    public int plan(Trip trip) {
        TransactionContext transaction = hazelcast.newTransactionContext(ONE_PHASE);
        transaction.beginTransaction();
        try {
            TransactionalMap<Integer, byte[]> map = transaction.getMap(HazelcastServer.MAP);
            byte[] shipment = visit(map.getForUpdate(trip.shipment()), trip);
            for (int facility : trip.facilities()) {
                map.set(facility, visit(map.getForUpdate(facility), trip));
            }
            map.set(trip.shipment(), trip.callsBack() ? visit(shipment, trip) : shipment);
            transaction.commitTransaction();
            return trip.facilities().length;
        } catch (RuntimeException e) {
            transaction.rollbackTransaction();
            throw e;
        }
    }

    private static byte[] visit(byte[] state, Trip trip) {
        ByteBuffer buffer = ByteBuffer.wrap(state);
        long visits = buffer.getLong(0);
        buffer.putLong(0, visits + 1).putLong(Long.BYTES * (1 + (int) (visits % RING)), trip.id());
        return state;
    }

    @Override
    public long visits(Region region, int object) {
        byte[] state = objects.putIfAbsent(object, new byte[STATE_BYTES]);
        return state == null ? 0 : ByteBuffer.wrap(state).getLong(0);
    }
}
