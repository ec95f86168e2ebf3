package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Strangers;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Proxy;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

/** A proxy has only the JDK's interfaces, and finds its shared object at each call, as a lazy bean does. */
@OnCluster(nodes = 1)
class LazyProxyTest {
    @Shared
    static class Stock implements IntSupplier, IntConsumer {
        private int count;

        @Override
        public int getAsInt() {
            return count;
        }

        @Override
        public void accept(int value) {
            count = value;
        }

        synchronized void add() {
            count++;
        }
    }

    private static Stock stock() {
        return Weft.get(Stock.class, "stock");
    }

    private static Object addTwiceAtOnce(Object bean) throws Exception {
        LogicalThread<?> other;
        try {
            synchronized (bean) {
                int seen = ((IntSupplier) bean).getAsInt();
                other = Strangers.call(stock()::add);
                ((IntConsumer) bean).accept(seen + 1);
            }
        } catch (RefusedError e) {
            return "refused";
        }
        other.join(EVENTUALLY);
        return stock().getAsInt();
    }

    @Test
    void itsLockExcludesTheObjectsHoldersOrIsRefused() throws Exception {
        Object bean = Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {IntSupplier.class, IntConsumer.class},
                (_, method, arguments) ->
                        MethodHandles.lookup().unreflect(method).bindTo(stock()).invokeWithArguments(arguments));
        assertThat(addTwiceAtOnce(bean)).as("the count").isIn(2, "refused");
        assertThatCode(((IntSupplier) bean)::getAsInt)
                .as("a call without the lock")
                .doesNotThrowAnyException();
    }

    @Test
    void theLockOfAProxyForSomethingElseIsNotRefused() {
        Object other =
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Runnable.class}, (_, _, _) -> null);
        Stock stock = Weft.get(Stock.class, "beside");
        synchronized (other) {
            stock.add();
        }
        assertThat(stock.getAsInt()).isEqualTo(1);
    }
}
