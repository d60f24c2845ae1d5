/**
 * The load generators: the main job alone, the <i>mix</i> (large jobs, small jobs and ingests at once), and small jobs
 * during growth. Start at {@code MixDriver}.
 */
package org.trixel.bench.run;
