# B1364: a file with usual bounds was refused at a node of 0.3.0

**Found by** an independent check of the fix for [B1100](b1100-create-at-an-earlier-node.md).

**How it showed.** The client said that it needed format 9, though an upgraded node created it in format 8.

**Cause.** The client judged the request with the bounds and labels that say nothing new.

**Fix.** The Java client leaves those out of its judgement, as a node does. Python's arrays with such bounds or labels are still refused at a node of 0.3.0, and need an upgraded one.

**Test.** `test_unfinished_upgrade.py`.
