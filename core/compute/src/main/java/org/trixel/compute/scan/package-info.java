/** What every scan needs, and the plain scan that serves any job. */
package org.trixel.compute.scan;
