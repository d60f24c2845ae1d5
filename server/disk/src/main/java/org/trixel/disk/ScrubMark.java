package org.trixel.disk;

/**
 * How far the scrub of a node's pieces has come, so that it goes on from there after a restart. Times are milliseconds
 * since 1970.
 *
 * @param serial the pass under way has read every batch that the catalog added up to this entry of its log
 * @param began when that pass began; 0 if none is under way
 * @param lastBegan when the last whole pass began; 0 if there has been none
 */
public record ScrubMark(long serial, long began, long lastBegan) {
    public static final ScrubMark NONE = new ScrubMark(0, 0, 0);
}
