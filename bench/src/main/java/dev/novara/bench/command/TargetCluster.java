package dev.novara.bench.command;

import dev.novara.cluster.launch.LocalCluster;
import dev.novara.protocol.ClusterConfig;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The cluster to which a benchmark offers its load.
 *
 * @param processes is null if the cluster was already running
 * @param boundNanos the response bound that the report measures against
 */
record TargetCluster(
    Path configFile,
    ClusterConfig config,
    Path laneDirectory,
    @Nullable LocalCluster processes,
    long boundNanos,
    long finalityBoundNanos) {}
