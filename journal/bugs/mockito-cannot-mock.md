# Mockito could not mock a shared class (connect3/11)

A model's test found it.

- **How it showed.** With the agent, `Mockito.mock` threw "attempted to change superclass or interfaces".
- **Cause.** Woven code does not see the interface that the weaver adds, so Byte Buddy wrote the class again without it.
- **Fix.** The agent does not weave Mockito and Byte Buddy.
- **Test.** `EmbeddedTest.byteBuddySeesASharedClassAsItIs`, seen failing. The find's script, with Mockito itself, holds.
- **Cost.** None.
- **Wrong guess.** Showing the interface to Byte Buddy alone ended in a stack overflow: Mockito's woven `identityHashCode` asked the mock for its identity, which Mockito intercepts.
