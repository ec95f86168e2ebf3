# A console that was refused once never joined (fixed)

**How it showed.** A console got a call before the nodes were rolled to its jars. It answered 503 for good, while `/readyz` gave 200.

**Cause.** A refusal ends a `Member`, and the console kept its first.

**Fix.** `ClusterClient` tries again with a new member, in the background, and the console is not ready meanwhile. Trying at the next call would not do:
a load balancer sends none to a console that is not ready. Nor can the old member try again, since the controllers check the code only at a process's first attempt.

**Test.** `WebPageTest.aRefusedConsoleSaysSoAndJoinsOnceTheNodesHaveItsCode`.
