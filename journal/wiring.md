# Splitting messages, operations and `Threads` by concern

## The problem

Every protocol met in the same files. `Message` had 33 records and one switch to read them, and `Wiring.receive` another to
handle them. An operation needed a place in the enum `Op`, whose order was the wire format and also said whether it was for
a shard. It then needed a case in `Operations` or `ShardOperations`, and a method in both `Threads` and `ThreadRuntime`.

## Messages

| option | verdict |
| --- | --- |
| A sealed interface and a switch for each concern, and a switch over ranges of tags above them | Not built. The compiler would still find a missing case, but the concerns' tags interleave, so the wire would change. |
| Codecs generated from a schema | Not built. A codec is two to six lines, and a generator would be longer than all of them. |
| A table of typed readers, and another of handlers | Not built. It makes two calls that cannot be inlined for each message. |
| One table of handlers, each of which reads its own message (`Inbox`) | Chosen. |

One thread decoded and dispatched a mix of 42% calls, 42% returns and 16% of three other messages, with empty handlers. Each
figure is the best of ten rounds of 4 million, and old and new ran in turn.

| | ns a message | bytes allocated |
| --- | --- | --- |
| two switches | 42.7, 42.9, 42.7 | 201.7 |
| `Inbox` | 41.9, 42.0, 41.9 | 201.7 |

The compiler no longer finds a message without a handler, so `RegistrationTest` does. `Call`, `Return` and `Interrupt` stayed in
`thread.message`, since layers below their protocols keep a call or an interrupt. Tools and migration turned out to have no messages here.

Views, ticks and shard events are not registered. Their order matters, and differs from one event to the next, so each is a written list.

## Operations

They got the same kind of table. Four constants stayed in `Op`, since the way to the owner or the meters compare with them.
An ordinary call skips the table, as it skipped the switch.

| for `Threads` | verdict |
| --- | --- |
| Accessors, as in `threads.directory().exists(ref)` | Not built. Three wrappers intercept every method of `Threads` (`GuardedThreads`, `Quarantine`, `PlannedFailures`), and each would have to wrap six objects. |
| Six classes, to which `ThreadRuntime` forwards | Not built. Each new method would still touch that class, and add a frame to parked stacks. |
| Six interfaces, each implemented by the default methods of a facade | Chosen. No caller or wrapper changed. |

## That nothing changed

The simulation's full traces of seeds 1 to 30, 174,183 lines, were equal before and after. So were the totals of 300 seeds (10,575,038 events).
