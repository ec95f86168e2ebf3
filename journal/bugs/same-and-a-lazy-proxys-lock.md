# Mockito's `same`, and a lazy proxy's first lock (connect4/08)

A model's test found both.

## A lazy proxy's first lock

- **How it showed.** `synchronized` on a Spring `@Lazy` interface proxy was let through until the process had used the shared class.
- **Cause.** `SharedInterfaces` learnt of an interface only when a `SharedType` was made.
- **Fix.** The scan of the class path declares the application's interfaces of each shared class, by name.
- **Test.** `Refusing.refusesTheLockOfAProxyBeforeItsSharedClassIsUsed`, seen failing. The find's script no longer shows this half.
- **Cost.** The refusal now also holds in a process that has the shared class and never uses it. A class that no scan sees is still known only from its first use.

## Mockito's `same`

- **How it shows.** `verify(mock).accept(same(dock))` fails if the mock was given another handle of that object. `eq` works.
- **Cause.** The agent [does not weave Mockito](mockito-cannot-mock.md), so its `==` compares handles.
- **Tried.** Weaving `org.mockito.internal.matchers.Same` alone. The find's script then held. But the woven `==` asks two mocks of a shared class for their identities, Mockito records
  those calls, and `verifyNoInteractions` failed in a test that is right. So it was undone.
- **Fix.** `Same` is woven again, and `==` reads the identity's field with no call (`IdentityFields`).
- **Test.** `MockingTest.sameMatchesAnotherHandleOfOneObject`.
