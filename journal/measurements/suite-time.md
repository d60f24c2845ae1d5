# Scheduling the test suite

## The problem

`./trixel test` took 25.9 minutes on 32 cores, and must take under 25: Java 7.5, Python 16.5 on 8 workers, and 1.9 for the rest, most of that the launcher's build.
No test may be weakened, and more load at once makes the fault tests flaky. The times below are of parts, on a machine with a load of 60 to 300.

## What changed

The first three apply only with 8 workers or more, so small machines carry the load that they did.

| change | evidence |
|---|---|
| The launcher's build and the Python environment are made while the Java tests run. | That Maven runs offline, since version 3.8 does not lock its repository. With libraries still to fetch, the build follows the Java tests as before. |
| `storage` and `compute` use three JVMs each, and the simulation eight instead of four. | A module waits for its dependencies' tests, so these run one after the other. With three, `storage` took 73 s and `compute` 70; with one, 194 and 98, but that run also compiled them. The simulation was not timed. |
| The catalog runs eight tests at once instead of five. | They mostly wait, and five pass on four cores. With eight it passed in 144 s. |
| Python files start longest first, from `tests/order.txt`. | The demo and the benchmark used to start almost last. The checkers and the reference, about 90 s in all, now fill the end. With an estimated order the eight workers ended within 29 s of each other, after 755 s; the list is now the measured one. |

pytest-xdist gives a worker its next file when it has two tests left, however long those take. So the last files must be short ones.

In a fresh clone on 32 quiet cores, with the libraries already fetched, the whole suite then took 16.5 minutes: Java 4.5 and Python 11.9. That is one run.

## What we left

- **Dividing files among workers.** Most share a federation, which each worker would start again, and some tests build on the one before.
- **More workers, or Java beside Python.** The second was tried before, and overloaded the machine.
- **Several JVMs for the catalog.** Its tests draw ports without a lock between processes. The node's tests got three once they had grown to three minutes.
