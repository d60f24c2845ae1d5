package org.trixel.disk;

import java.nio.file.Path;
import java.util.List;

/**
 * The folders that share a node's pieces, each on a disk of its own.
 *
 * @param node the node's name, with which each disk is labelled
 * @param originFile names the node's federation, once it has one. Each disk keeps a copy, which outlives the node's folder.
 */
public record ListedDisks(String node, List<Path> paths, Path originFile) {
    /** The pieces then lie in the store's own folder. */
    public static final ListedDisks NONE = new ListedDisks("", List.of(), Path.of(""));
}
