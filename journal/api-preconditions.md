# Each API route declares its precondition

**Problem.** The `Base-*` headers were optional. Without them, a delayed request repeated a [reversed grant](failed-catalog-change-applied-late.md)
or [drain](abandoned-drain-applied-late.md), or deleted the next volume of a name.

**Decision.** `add_api_route` takes a `Precondition` without a default, and the server answers 428 before it calls the handler. A base
version above the current one gets 412, since a constant such as 2^63 would never expire. `test_admin_api.py` omits each documented header
of each operation, and lists the changes that need none.

| Option | Why not |
|---|---|
| A check in each handler | A new route could omit it. |
| Require a header on every change | A delayed creation destroys and exposes nothing, so its clients would break for no gain. |
| Accept `?id=` for the deletion of an undeleted volume | Tried: it keeps its id, so a delayed request purged it. |
| Accept `?id=` for every change of a volume | A delayed limit would still overwrite a later one. |
