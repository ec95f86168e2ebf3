# Upgrades with no stop

## The problem

Every release so far had raised the wire version, and so needed a full stop. So did new keys.

## Choices

| question | chosen | not chosen, and why |
| --- | --- | --- |
| what two releases agree on | One level for the cluster, which an operator raises | A version for each connection. Records travel on through other nodes and into their logs, so what one link can carry says nothing of who will read it |
| how members learn it | With each grant | In the view. Every member can read the new level before it is raised, so nothing depends on the order in which they hear |
| who checks before it rises | The members in the replicated step, so no old one joins in between. The controllers by their beats | An old controller that starts afterwards is refused at its first look at the state |
| new keys | Three steps, each of which works with its neighbours. Processes read keys only at their start | Reloading them would need new contexts in Netty and Ratis, and would leave connections of the old keys open |
| the key of monitors' names | It stays through those steps | It was the cluster's secret. Two names for one monitor would let a re-entry deadlock, and names are in every call chain |

There is one level so far, so no code of the product asks for it. `bin/test-upgrade` builds a second release to show that the mechanism works.
It ran once, with 2,021 transactions and no failure. A rolling replacement of keys over TLS, with 18 restarts, failed only the calls that its client had open as it exited.

Given a commit, that script rolls from it to the checkout. It failed for a commit with a new message and no new level: the receiving node died.
It is run by hand, and sees only what its load uses, so nothing yet checks every message.

## Level 3 takes a full stop

0.7.0 changes the frames' bytes and the log. Speaking level 2 as well would have meant two forms of every call, so it speaks only level 3, and the wire version rose to 8.
An earlier process is then refused at the handshake, before it can send a message that would be misread. The versions of the controllers' messages and of the questions lie behind that, and stayed.

A stopped cluster's level rises in `ClusterState.beginEra`. Every member is forgotten there, so nobody is left who could lack the level, and the raised state is the era's first entry.
Raising it as the state is read would have changed how the old log replays: its admissions name levels 1 and 2, and would have been refused.
