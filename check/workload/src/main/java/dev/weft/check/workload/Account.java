package dev.weft.check.workload;

import dev.weft.Shared;

/** Money that only transactions move. Its methods take no monitor by themselves. */
@Shared
public class Account {
    private long balance;

    long add(long amount) {
        balance += amount;
        return balance;
    }

    /** The payee calls back for the money. */
    void pay(Account payee, long amount) {
        payee.collect(this, amount);
    }

    private void collect(Account payer, long amount) {
        balance += amount;
        payer.add(-amount);
    }

    long balance() {
        return balance;
    }
}
