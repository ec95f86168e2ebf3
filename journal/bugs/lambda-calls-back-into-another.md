# In a roll, a lambda's callback ran another lambda

Finds `connect3/01` and `tools3/03`, and `connect3/08`, by models' tests.

**How it showed.** A release added a lambda to `Account.settle`. During the roll, payments were booked as refunds. And an older client's call of `Account`'s private `adjust` ran a private `adjust` that a subclass had gained.

**Cause.** A lambda that uses its object's fields calls back by the name of its body, such as `lambda$settle$1`, which the compiler numbers. And a signature's plain ID went to the lowest class that had it, whether or not that overrode anything.

**Fix.** `OperationNames` names a numbered method by its `WholeCode`. Members that only hide each other all go by their classes' names, under which every member is now found too.

My first hash left out the numbers of local classes and put nothing in their place, so within one version two lambdas ran each other's code (`recheck4/01`). Such a class now counts with its method, and bodies with equal
hashes go by their order too, so no two share a name.

**Test.** `OperationNamesTest`.

**Cost.** Such a callback is refused if the two versions differ in that lambda, and so is an older caller's use of a member that has since been hidden. A shared class with such lambdas reads its class file once more.
