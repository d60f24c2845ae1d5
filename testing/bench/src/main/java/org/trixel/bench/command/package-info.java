/**
 * The command line of {@code trixel bench} and {@code trixel demo}: options, stages and printed reports. Start at
 * {@code BenchMain}, then {@code BenchCommand}.
 */
package org.trixel.bench.command;
