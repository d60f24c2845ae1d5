/** What the writer and the reader of exported files share. */
package org.trixel.formats.export;
