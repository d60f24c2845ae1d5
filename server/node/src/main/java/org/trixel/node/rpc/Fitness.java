package org.trixel.node.rpc;

/** How fit a node is for work that others can do too, the fittest first. Only a hint: it may cost time, never an answer. */
public enum Fitness {
    SERVING,
    /** It is warming up, or gets far less of its cores than its neighbours do. */
    SLOW,
    /** It does not answer, or is about to stop. */
    DOWN
}
