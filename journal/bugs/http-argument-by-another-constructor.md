# An HTTP argument went through another constructor (connect3/04)

A model's test found it.

- **How it showed.** With `javac -parameters`, a class with a no-argument constructor was built by its all-arguments one. Fields that the request left out were
  saved as 0, false or null, and the rest went through that constructor's code.
- **Cause.** Jackson 3 prefers a constructor whose parameters have names, even beside a no-argument one.
- **Fix.** That preference is off. A class that has only such a constructor needs all its primitives, as a record does.
- **Tests.** `AppJsonTest.anArgumentIsMadeByItsNoArgumentConstructor` and `aConstructorsPrimitiveIsNotMadeUp`, seen failing.
- **Cost.** None.
