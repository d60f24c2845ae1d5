# When a reader may drop something

Two rules of release 0.4 lost values ([B1170](../bugs/b1170-steps-with-values-dropped.md), [B1172](../bugs/b1172-twin-gauge-dropped.md)). Each took a sign for a proof.
Now the cells themselves must show that nothing is lost, and `dropped` counts what goes.

## The leap day

| option | outcome |
|---|---|
| Store the day always | A daily result would get an empty step, which breaks spells, and the file's road would differ from the stage's. |
| Drop it only if all is missing | The first idea. But an empty group's `count` is 0, so most results with a count would have lost their calendar. |
| Take every 0 for empty | `fillna(0)` of rain is a value. |
| Missing, or 0 in a variable whose `long_name` has `count(` | Chosen. A result names its counts so. Any other formula that gives a number for an empty group makes the dataset standard, which loses nothing. |

It costs one read of those steps whenever such a file is opened.

## Repeated cells

| option | outcome |
|---|---|
| Never drop from a list, as in 0.3 | Simplest, but an unstructured mesh that lists its shared corners twice would count them twice. |
| Ask whenever places are shared | It questions every ocean model, whose wrap is no doubt. |
| Keep a grid's cells if only zeros agree | If they are copies, later files count twice with no sign. So a grid is asked about. |
| Lists need proof, and grids a value besides 0 | Chosen. |

Proof in a list is two different values besides 0, or one of over four digits, with no pair that differs in anything. Two gauges that both report 0.2 mm stay.
A grid's cells that are missing throughout still go unasked: they have no value to lose, masked halos are ordinary, and a later file with values there is refused.
So do three or more zeros at one position, which is how an ocean model writes the blocks of land that it leaves out.
