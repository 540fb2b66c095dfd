package dev.novara.bench.report;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The figures of a whole run or of one phase. Each component is a key of the JSON report, and
 * docs/benchmarking.md defines it.
 */
public record Metrics(
    double durationMs,
    long scheduled,
    long offered,
    double offeredPerS,
    double generatorLagMaxUs,
    long applied,
    long busy,
    long refused,
    long unanswered,
    long rejected,
    long finalized,
    long revoked,
    double appliedPerS,
    double goodputPerS,
    double busyShare,
    double rejectedShare,
    long boundUs,
    long responseP50Ns,
    long responseP99Ns,
    long responseMaxNs,
    long lateResponses,
    long lateHostFreeze,
    long lateSenderStall,
    long lateOther,
    long observedP50Ns,
    long observedP99Ns,
    long observedMaxNs,
    long finalityBoundUs,
    double finalityP50Us,
    double finalityP99Us,
    double finalityMaxUs,
    long lateFinality,
    List<Double> laneBusyShare,
    double quietLaneBusyShare,
    double cancelBusyShare,
    double orderBusyShare,
    double cancelShare,
    @Nullable Double failoverMs,
    @Nullable Double bytesPerStep,
    @Nullable Integer finalDepth,
    long maxUnfinalizedSteps) {}
