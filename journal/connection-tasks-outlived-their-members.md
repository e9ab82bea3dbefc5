# A connection's tasks outlived its members

- **Found by** an independent model reviewer, by reading.
- **Symptom.** None yet. The base class cancelled a connection's tasks after the members of the derived class had been destroyed. `AdminQueue` worked around that.
- **Fix.** The pool cancels the tasks before it destroys a connection.
- **Test.** `ClientConnectionTest.TasksEndBeforeTheMembersOfTheDerivedClass`.
- **Cost.** None.
