package org.trixel.disk;

import java.io.IOException;

/** Tells a disk that declines to be written from one that fails. The JDK gives only the error's text. */
final class WriteRefusals {
    private WriteRefusals() {}

    static boolean isReadOnly(IOException e) {
        return e.toString().contains("Read-only file system");
    }

    static boolean isForRoom(IOException e) {
        return e.toString().contains("No space left") || isForQuota(e);
    }

    static boolean isForQuota(IOException e) {
        return e.toString().contains("quota exceeded");
    }
}
