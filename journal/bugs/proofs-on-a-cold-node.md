# A cold node's first calls wait for its proofs (open)

**How it showed.** Once the cells of `weft check` were plain, its first plans, holds and bookings took up to 7.7 s, with 4 nodes on 6 cores. Before, the slowest had taken 1 s.

**Cause.** Each node spent about 5 s of CPU on its proofs as it started, and 1 s more as classes entered at run time. Each such class has the whole proof made again, under one lock for all classes.
`Cell.visit` added a record to a list that another object had returned. For any call of a collection the proof follows `equals`, `hashCode` and `toString` of every record that it may hold, and each of those calls the others.
That method took 23,000 steps and 0.2 s, twice in each proof and for each of three classes. With an array in place of the list it takes 6,000.

A wrong guess: a concatenation with an `Object` looked like the cause, and made no difference.

**What is left.** The workload has the array, and books a few spare cells before anything is timed. The product is as it was. After a restart on busy cores, a call of a plain class has reached its method 3.5 s late;
how much of that was the proof was not measured.

**Cures, untried.** `List.add`, `get` and `size` call nothing on their elements, but share a line of `jdk-methods.txt` with those of sets and maps. Verdicts could be kept in the cache of woven classes. A node could join only once its proofs are done.
