# B225: a timeless split stopped joins

An independent check found it. On 6 sites of 2, a join exited 3 with all nodes up.

**Cause.** A site without holders keeps a timeless tile on every node, but only the holders looked at the tile's split.

**Fix.** Every node looks at the split of a timeless tile, and `OwnLeaves` alone says what it keeps.

**Test.** `TileMapTest.everyNodeThatKeepsALeafOfATimelessTileNoticesItsSplit`.
