package dev.novara.sequencer;

import dev.novara.book.OrderBook;
import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.EventLog;
import dev.novara.consensus.messages.PollReport;
import dev.novara.consensus.proposer.Proposer;
import dev.novara.consensus.proposer.ProposerEndpoint;
import dev.novara.platform.process.Counters;
import dev.novara.platform.process.DurationHistogram;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.net.Network;
import dev.novara.sequencer.control.VenueController;
import dev.novara.sequencer.ingress.IngressAgent;
import dev.novara.sequencer.ingress.IngressExchange;
import dev.novara.sequencer.ingress.IngressSetup;
import dev.novara.sequencer.ingress.RecordExchange;
import dev.novara.sequencer.publish.EventPublisher;
import dev.novara.sequencer.publish.FinalityPublisher;
import dev.novara.sequencer.replication.ClientMonitor;
import dev.novara.sequencer.replication.EncoderAgent;
import dev.novara.sequencer.replication.LaneMonitor;
import dev.novara.sequencer.replication.LiveFirmRelay;
import dev.novara.sequencer.replication.PipelineQueues;
import dev.novara.sequencer.replication.PollExchange;
import dev.novara.sequencer.replication.ReplicationAgent;
import dev.novara.sequencer.replication.RoundAgent;
import dev.novara.sequencer.round.AdmissionGate;
import dev.novara.sequencer.round.RoundEngine;
import dev.novara.sequencer.round.StepQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.agrona.BitUtil;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.EpochMicroClock;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** The agents of a sequencer, wired to its lanes, its book and a network. */
public final class SequencerNode {
  private static final int STEP_QUEUE_BLOCKS = 8;

  /** A gateway record waits this part of the seal interval for a step, such as its request's. */
  private static final int RECORD_WAITS_PER_SEAL = 8;

  private final RoundEngine engine;
  private final RoundAgent roundAgent;
  private final EncoderAgent encoderAgent;
  private final ReplicationAgent replicationAgent;
  private final List<IngressAgent> ingressAgents = new ArrayList<>();
  private final Proposer proposer;

  /** Starts as a standby with the empty {@code book}. It starts no thread and closes nothing. */
  public SequencerNode(
      ConsensusSettings settings,
      Map<VenueLimit, Long> limits,
      int sequencerIndex,
      NanoClock clock,
      EpochMicroClock utcClock,
      RandomGenerator saltSource,
      Network network,
      OrderBook book,
      LaneSeat lanes,
      @Nullable IngressSetup ingress,
      Counters counters,
      EventLog eventLog) {
    int queueCapacity =
        BitUtil.findNextPositivePowerOfTwo(STEP_QUEUE_BLOCKS * settings.maxBlockSteps());
    var stepQueue = new StepQueue(Math.max(StepQueue.MIN_CAPACITY, queueCapacity));
    var gate = new AdmissionGate();
    var queues = new PipelineQueues(settings, clock.nanoTime());
    engine =
        new RoundEngine(
            lanes.control(),
            lanes.laneAddresses(),
            lanes.seat(),
            book,
            stepQueue,
            gate,
            clock,
            counters,
            lanes.trace());
    // The decision word can still name this seat for a process that crashed. Clients would then
    // take
    // this standby's heartbeat for that of an active sequencer.
    engine.deactivate();
    var endpoint = new ProposerEndpoint(settings, sequencerIndex, clock, network, queues, eventLog);
    proposer = endpoint.getProposer();
    proposer.getOwnReport().setLaneDirectoryId(lanes.control().getGeneration());
    var controller =
        new VenueController(
            limits,
            book.getControls(),
            engine::requestVenueStep,
            engine.getRegistrationGate(),
            proposer,
            endpoint::sendControlResponse,
            lanes.eventFiles(),
            lanes.control().wrapDueCancels(),
            lanes.control().getSettings(),
            counters);
    endpoint.setControlHandler(controller);
    roundAgent =
        new RoundAgent(
            book, engine, queues, controller.getInitialLimits(), controller.getBandMover());

    var eventPublisher = new EventPublisher(lanes.eventFiles(), lanes.seat(), lanes.ringDamage());
    var records =
        new RecordExchange(
            ingress == null ? 0 : ingress.shards().shardCount(),
            settings.getMaxRecordBytes(),
            settings.sealNanos() / RECORD_WAITS_PER_SEAL);
    encoderAgent =
        new EncoderAgent(
            settings,
            stepQueue,
            records,
            eventPublisher,
            queues,
            clock,
            utcClock,
            endpoint.getQuorumClock(),
            saltSource,
            counters);
    ClientMonitor clientMonitor = ClientMonitor.create(settings, lanes, clock.nanoTime());
    LongConsumer pollExchange =
        new PollExchange(endpoint, controller, lanes, clock.nanoTime())::poll;
    if (ingress != null) {
      var exchange = new IngressExchange(ingress.shards(), records);
      queues.setIngress(exchange);
      engine.setNetworkLanes(exchange.getLaneMask());
      controller.setIngress(exchange, proposer::hasSyncedQuorum);
      clientMonitor.setNetworkLanes(exchange.getLaneMask(), exchange::getReachedLaneMask);
      proposer.getOwnReport().setGatewayMaskSource(exchange::getGatewayMask);
      proposer.getReports().setNetworkLaneMask(exchange.getLaneMask());
      Consumer<PollReport> reportSink = controller::onPollReport;
      var relay =
          new LiveFirmRelay(
              exchange,
              reportSink.andThen(endpoint::sendPollReport),
              ingress.timing().getReportIntervalNanos(),
              saltSource.nextLong() ^ clock.nanoTime(),
              clock.nanoTime());
      pollExchange =
          pollExchange
              .andThen(relay::poll)
              .andThen(_ -> exchange.publishIncarnation(proposer.getLog().getFinalHistory()));
      for (int shard = 0; shard < ingress.shards().shardCount(); shard++) {
        ingressAgents.add(
            new IngressAgent(
                shard,
                ingress,
                exchange,
                lanes,
                book.getControls(),
                engine.getPenalties(),
                clock,
                saltSource.nextInt(),
                counters,
                eventLog));
      }
    }
    replicationAgent =
        new ReplicationAgent(
            settings,
            clock,
            network,
            endpoint,
            queues,
            gate,
            new FinalityPublisher(lanes.eventFiles(), lanes.seat()),
            controller,
            LaneMonitor.create(lanes.control(), lanes.laneAddresses(), counters),
            clientMonitor,
            pollExchange,
            counters);
    replicationAgent.setResponseReader(
        engine
            .getResponseSampler()
            .createReader(
                new DurationHistogram(
                    counters, "response", lanes.control().getSettings().boundNanos())));
  }

  /** Returns the engine, most of whose methods are for the round agent's thread once it runs. */
  public RoundEngine getEngine() {
    return engine;
  }

  public RoundAgent getRoundAgent() {
    return roundAgent;
  }

  public Agent getEncoderAgent() {
    return encoderAgent;
  }

  public ReplicationAgent getReplicationAgent() {
    return replicationAgent;
  }

  /** Returns one agent for each shard of the network lanes. */
  public List<IngressAgent> getIngressAgents() {
    return ingressAgents;
  }

  /** Returns the proposer, which only the replication agent's thread may use once it runs. */
  public Proposer getProposer() {
    return proposer;
  }
}
