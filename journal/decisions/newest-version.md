# One version in Python, and the newest

## The problem

A lazy array has a fixed shape, and some steps read values at once: the classes of a lazy key, `where(drop=True)`, a lazy position. Its job runs later.
Release 0.4.0 ran it at the newest version at which any operand had been taken, or at the newest of all. Answers were then right at no version ([B1050](../bugs/b1050-expression-of-two-versions.md)).

| option | why not, or why |
|---|---|
| Pin everything at `store[name]` | Simple and never mixed. But a notebook would leave out an acknowledged ingest in silence. |
| Refuse after any ingest | A feed that ingests every minute would make the client useless. |
| **Run at the newest, after checking what the graph took for given** | It costs one request a run, and a second if the version has moved. |

## What is checked

**Steps.** A view is outdated if a step has come or gone between the nearest steps that it left out, and within the slices that selected it.
The views of one dataset are taken together, since a job with a lag visits all steps between them. A replaced step needs nothing: its new cells are read.

**Values.** A step that computes something keeps the graph of that, and a hash of the values, on the sources of its result. At another version they are computed again and compared.
To compare the versions of the steps that were read would be cheaper, but would refuse an ingest that changed other variables, places or nothing at all.

Operands that are fetched one after the other share a version through `one_version`, a context in which the first question to the catalog fixes it.

An outdated array is built again from its own steps where it knows them, and is otherwise refused with the remedy.

## What is not covered

A number or an array that the user has computed is theirs, and is not read again. So is the result of a step that had to fetch all its cells and left nothing lazy.
