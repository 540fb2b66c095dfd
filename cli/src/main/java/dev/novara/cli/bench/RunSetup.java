package dev.novara.cli.bench;

import dev.novara.testkit.fault.Fault;
import dev.novara.testkit.load.RunPlan;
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
