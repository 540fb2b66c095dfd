package dev.novara.bench.command;

import dev.novara.bench.fault.Fault;
import dev.novara.bench.load.RunPlan;
import java.util.List;
import java.util.function.Consumer;

/** All that is decided before a run starts. */
record RunSetup(
    RunPlan plan,
    RunOptions options,
    ResourcePlan resources,
    CpuPlan cpus,
    List<Fault> faults,
    RunDirectory directory,
    TargetCluster cluster,
    Consumer<String> progress) {}
