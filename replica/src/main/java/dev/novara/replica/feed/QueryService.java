package dev.novara.replica.feed;

import static dev.novara.replica.feed.RequestRefusedException.refuseUnless;

import dev.novara.book.OrderBook;
import dev.novara.book.VenueControls;
import dev.novara.platform.thread.WakeUpSignal;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.RejectionTag;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.block.BlockDecoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.LogPosition;
import dev.novara.protocol.certificate.Certificate;
import dev.novara.protocol.certificate.StepStatement;
import dev.novara.protocol.certificate.VoteSigner;
import dev.novara.protocol.feed.Depth;
import dev.novara.protocol.feed.FeedError;
import dev.novara.protocol.feed.FeedEvent;
import dev.novara.protocol.feed.FeedMessages;
import dev.novara.protocol.feed.FeedRequest;
import dev.novara.protocol.feed.OpenOrders;
import dev.novara.protocol.feed.PruneResult;
import dev.novara.protocol.feed.ReplicaState;
import dev.novara.protocol.feed.ReplicaStatus;
import dev.novara.protocol.feed.StatusReply;
import dev.novara.protocol.net.MemberState;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.archive.ArchiveFailureException;
import dev.novara.replica.storage.archive.LogArchive;
import dev.novara.replica.storage.disk.DiskFailureException;
import dev.novara.replica.storage.disk.DiskFullException;
import dev.novara.replica.storage.log.BlockLog;
import dev.novara.replica.storage.log.LogDamageException;
import dev.novara.replica.storage.log.LogReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * Authorizes queries and routes each to the thread that computes it. Queries of the book run on the
 * applier's thread. Those that use the disk or a signature run in this agent's duty cycle, unless
 * they access the archive: its file system can hang, so they have an agent of their own.
 */
final class QueryService implements Agent, AutoCloseable {
  /** Reads the final block of a step. Only the queries of {@code queue} may use it. */
  private record BlockSource(
      QueryQueue queue, LongFunction<BlockHeader> reader, BlockDecoder decoder) {}

  private final ReplicaDirectory directory;
  private final VoterView voter;
  private final Applier applier;
  private final VoteSigner signer;
  private final Supplier<MemberState> members;
  private final BooleanSupplier areKeysUnconfirmed;
  private final QueryQueue diskQueries;
  private final QueryQueue archiveQueries;
  private final BlockSource logSource;
  private final BlockSource archiveSource;
  private final WakeUpSignal archiveSignal = new WakeUpSignal(FeedSettings.WORKER_IDLE_NANOS);
  private final WakeUpSignal signal = new WakeUpSignal(FeedSettings.WORKER_IDLE_NANOS);
  private final LogArchive.Reader archiveReader;
  private final BoundarySnapshotWriter boundarySnapshots;
  private @Nullable LogReader reader;

  QueryService(
      ReplicaDirectory directory,
      VoterView voter,
      Applier applier,
      VoteSigner signer,
      Supplier<MemberState> members,
      BooleanSupplier areKeysUnconfirmed,
      NanoClock clock) {
    this.areKeysUnconfirmed = areKeysUnconfirmed;
    this.members = members;
    this.directory = directory;
    this.voter = voter;
    this.applier = applier;
    this.signer = signer;
    archiveReader = directory.getArchive().newReader();
    boundarySnapshots =
        new BoundarySnapshotWriter(
            directory, applier::createScratchFollower, BoundarySnapshotWriter.MAX_REPLAY_STEPS);
    diskQueries = new QueryQueue(clock);
    archiveQueries = new QueryQueue(clock);
    logSource = new BlockSource(diskQueries, this::readFinalBlock, new BlockDecoder());
    archiveSource = new BlockSource(archiveQueries, this::readArchivedBlock, new BlockDecoder());
  }

  @Override
  public int doWork() {
    return diskQueries.runQuery(0);
  }

  @Override
  public String roleName() {
    return "feed-queries";
  }

  @Override
  public void close() {
    if (reader != null) {
      reader.close();
    }
    archiveReader.close();
  }

  /** Returns the idle strategy, which the server signals while a query is open. */
  WakeUpSignal getSignal() {
    return signal;
  }

  /** Returns the agent that prunes, and signs the votes for pruned steps. */
  Agent createArchiveAgent() {
    return new Agent() {
      @Override
      public int doWork() {
        return archiveQueries.runQuery(0);
      }

      @Override
      public String roleName() {
        return "feed-archive";
      }
    };
  }

  /** As {@link #getSignal}, for the archive agent. */
  WakeUpSignal getArchiveSignal() {
    return archiveSignal;
  }

  /** For the server's thread, while a query is open. */
  void signalAgents() {
    signal.signal();
    if (!archiveQueries.isEmpty()) {
      archiveSignal.signal();
    }
  }

  /** Returns whether the replica may expose anything but its status. */
  boolean isServing() {
    return voter.getState() == ReplicaState.SYNCED && applier.isFollowing();
  }

  /**
   * Starts a query, on the server's thread.
   *
   * @throws RequestRefusedException if the request is invalid, forbidden or early
   */
  Query startQuery(FeedRequest request, FirmAccess access) {
    if (request.type() == FeedRequest.STATUS) {
      List<Long> replicaIds =
          request.option() == StatusReply.OPTION ? members.get().replicaIds() : List.of();
      var query = new Query(0, () -> new StatusReply(replicaIds, getStatus()).encode());
      query.computeResult();
      return query;
    }
    refuseUnless(isServing(), FeedError.NOT_SYNCED);
    long finalStep = voter.getFinalStep();
    refuseUnless(request.step() <= finalStep, FeedError.NOT_FINAL);
    int option = request.option();
    return switch (request.type()) {
      case FeedRequest.DEPTH -> {
        refuseUnless(option >= 1 && option <= Depth.MAX_LEVEL_COUNT, FeedError.INVALID_REQUEST);
        int afterBidPrice = (int) request.argument();
        int afterAskPrice = (int) (request.argument() >> 32);
        refuseUnless(afterBidPrice >= 0 && afterAskPrice >= 0, FeedError.INVALID_REQUEST);
        var query = new Query(finalStep, () -> encodeDepth(option, afterBidPrice, afterAskPrice));
        yield applier.getQueries().submitQuery(query);
      }
      case FeedRequest.ORDERS -> {
        refuseUnless(access.ownsFirm(option), FeedError.FORBIDDEN);
        var query = new Query(finalStep, () -> encodeOpenOrders(option, request.argument()));
        yield applier.getQueries().submitQuery(query);
      }
      case FeedRequest.FIRST_ORDER_STEP -> {
        refuseUnless(access.ownsFirm(option), FeedError.FORBIDDEN);
        var query = new Query(finalStep, () -> encodeFirstOrderStep(option));
        yield applier.getQueries().submitQuery(query);
      }
      case FeedRequest.TICK_SIZES -> {
        refuseUnless(access.ownsFirm(option), FeedError.FORBIDDEN);
        var query =
            new Query(
                finalStep, () -> ControlStateReader.encodeTickSizes(applier.getBook(), option));
        yield applier.getQueries().submitQuery(query);
      }
      case FeedRequest.FIRST_RECORD_STEP -> {
        refuseUnless(access.canReadGatewayRecords(), FeedError.FORBIDDEN);
        var query =
            new Query(
                finalStep,
                () ->
                    ControlStateReader.encodeFirstRecordStep(
                        applier.getBook(), request.argument(), option - 1));
        yield applier.getQueries().submitQuery(query);
      }
      case FeedRequest.CONTROLS -> {
        var query =
            new Query(
                finalStep, () -> ControlStateReader.readState(applier.getBook(), access).encode());
        yield applier.getQueries().submitQuery(query);
      }
      case FeedRequest.LANE_OWNERS -> {
        refuseUnless(
            access.administersLanes() || access.isAnyLane() || access.canReadGatewayRecords(),
            FeedError.FORBIDDEN);
        var query =
            new Query(
                finalStep, () -> ControlStateReader.encodeLaneOwners(applier.getBook(), access));
        yield applier.getQueries().submitQuery(query);
      }
      case FeedRequest.PROTOCOL_VERSION ->
          applier
              .getQueries()
              .submitQuery(
                  new Query(
                      finalStep,
                      () -> ControlStateReader.encodeProtocolVersion(applier.getBook())));
      case FeedRequest.VOTE -> {
        refuseUnless(request.step() >= 1, FeedError.INVALID_REQUEST);
        // Only the applied steps show whether the key was revoked before this one.
        refuseUnless(
            access.isOperator() || request.step() <= applier.getAppliedStep(), FeedError.NOT_FINAL);
        BlockSource source = selectSource(request.step());
        yield source.queue.submitQuery(
            new Query(0, () -> encodeVote(source, request.step(), access)));
      }
      case FeedRequest.PRUNE -> {
        refuseUnless(access.isOperator(), FeedError.FORBIDDEN);
        yield archiveQueries.submitQuery(
            new Query(0, () -> pruneSegments(request.argument(), request.step()))
                .disableThrottling());
      }
      case FeedRequest.SNAPSHOT -> {
        refuseUnless(access.isOperator() || access.isReplica(), FeedError.FORBIDDEN);
        yield diskQueries.submitQuery(new Query(0, () -> requestSnapshot(access.isReplica())));
      }
      default -> throw new RequestRefusedException(FeedError.INVALID_REQUEST);
    };
  }

  /** Starts a FILL_VOTE, whose query runs once a subscription has passed the step's records. */
  FillSearch startFillSearch(FeedRequest request, FirmAccess access) {
    refuseUnless(isServing(), FeedError.NOT_SYNCED);
    refuseUnless(access.ownsFirm(request.option()), FeedError.FORBIDDEN);
    refuseUnless(request.step() <= applier.getAppliedStep(), FeedError.NOT_FINAL);
    BlockSource source = selectSource(request.step());
    return new FillSearch(request, source.queue, search -> encodeFillVote(source, search));
  }

  private BlockSource selectSource(long step) {
    return directory.getLog().isStepPruned(step) ? archiveSource : logSource;
  }

  private ReplicaStatus getStatus() {
    // Each position is read before the one that bounds it, so that the values are in order.
    LogPosition snapshot = applier.getSnapshotPosition();
    long appliedStep = applier.getAppliedStep();
    long finalStep = Math.max(appliedStep, voter.getFinalStep());
    BlockLog log = directory.getLog();
    return new ReplicaStatus(
        voter.getState(),
        voter.hasSequencer(),
        applier.getBook().getControls().isHalted(),
        voter.getPromisedEpoch(),
        log.getFlushedPosition().lastStep(),
        finalStep,
        appliedStep,
        log.getFirstBlockIndex(),
        log.getFinalBlockIndex(),
        snapshot.lastStep(),
        snapshot.blockIndex(),
        areKeysUnconfirmed.getAsBoolean());
  }

  private byte[] encodeDepth(int levelCount, int afterBidPrice, int afterAskPrice) {
    OrderBook book = applier.getBook();
    return new Depth(
            book.getLastStep(),
            book.getRestingOrderCount(),
            getLevels(OrderFlags.BUY, afterBidPrice, levelCount),
            getLevels(OrderFlags.SELL, afterAskPrice, levelCount))
        .encode();
  }

  private List<Depth.Level> getLevels(int side, int afterPrice, int levelCount) {
    return applier.getBook().getDepth(side, afterPrice, levelCount).stream()
        .map(level -> new Depth.Level(level.price(), level.quantity()))
        .toList();
  }

  private byte[] encodeOpenOrders(int firm, long afterOrderId) {
    OrderBook book = applier.getBook();
    refuseUnless(book.getControls().hasFirm(firm), FeedError.INVALID_REQUEST);
    List<OpenOrders.Order> orders =
        book.getOpenOrders(firm, afterOrderId, OpenOrders.MAX_ORDER_COUNT + 1).stream()
            .map(
                order ->
                    new OpenOrders.Order(
                        order.clientOrderId(), order.side(), order.price(), order.quantity()))
            .toList();
    int count = Math.min(orders.size(), OpenOrders.MAX_ORDER_COUNT);
    return new OpenOrders(
            book.getLastStep(),
            book.getLastOrderId(firm),
            count < orders.size(),
            orders.subList(0, count))
        .encode();
  }

  private byte[] encodeFirstOrderStep(int firm) {
    OrderBook book = applier.getBook();
    VenueControls controls = book.getControls();
    refuseUnless(controls.hasFirm(firm), FeedError.INVALID_REQUEST);
    byte[] result = new byte[Long.BYTES];
    FeedMessages.wrapBytes(result)
        .putLong(controls.findFirstOrderStep(firm, book.getLastOrderId(firm), book.getLastStep()));
    return result;
  }

  private byte[] encodeVote(BlockSource source, long step, FirmAccess access) {
    BlockHeader block = source.reader.apply(step);
    StepBatch steps = source.decoder.decodeTimedSteps(block);
    int index = Math.toIntExact(step - block.getFirstStep());
    refuseUnless(
        access.ownsStep(steps.getWords()[index * StepBatch.WORDS_PER_STEP], steps.getPrice(index)),
        FeedError.FORBIDDEN);
    var statement =
        new StepStatement(
            signer.getClusterId(),
            block.getEpoch(),
            block.getBlockIndex(),
            block.getHash(),
            step,
            steps.getFirm(index),
            steps.getType(index),
            steps.getFlags(index),
            RejectionTag.toClientOrderId(steps.getType(index), steps.getClientOrderId(index)),
            steps.getTargetOrderId(index),
            steps.getPrice(index),
            steps.getQuantity(index),
            steps.getTimeMicros(index),
            false);
    return signStatement(statement);
  }

  private byte[] encodeFillVote(BlockSource source, FillSearch search) {
    FeedEvent trade = search.getTrade();
    BlockHeader block = source.reader.apply(trade.getStep());
    return signStatement(
        new StepStatement(
            signer.getClusterId(),
            block.getEpoch(),
            block.getBlockIndex(),
            block.getHash(),
            trade.getStep(),
            trade.getMakerFirm(),
            0,
            trade.getMakerSide(),
            trade.getMakerOrderId(),
            0,
            trade.getPrice(),
            trade.getQuantity(),
            trade.getTimeMicros(),
            true));
  }

  /** A backup, which has a replica's key, sends the request after it has read a damaged file. */
  private byte[] requestSnapshot(boolean isDamageSuspected) {
    if (isDamageSuspected) {
      directory.requestVerification();
    }
    byte[] result = new byte[Long.BYTES];
    long blockIndex = findLastSnapshotBlock();
    FeedMessages.wrapBytes(result).putLong(blockIndex);
    // On an idle venue, the existing snapshot is the result.
    if (applier.getSnapshotPosition().blockIndex() >= blockIndex) {
      applier.verifyNewestSnapshot();
    }
    applier.requestSnapshotThrough(blockIndex);
    return result;
  }

  /** Returns the last final block after which the last step is no cancel on disconnect. */
  private long findLastSnapshotBlock() {
    long blockIndex = directory.getLog().getFinalBlockIndex();
    try {
      for (long step = voter.getFinalStep(); step > applier.getSnapshotPosition().lastStep(); ) {
        BlockHeader block = readFinalBlock(step);
        if (!BookFollower.endsWithDisconnectCancel(logSource.decoder.decodeSteps(block))) {
          break;
        }
        blockIndex = Math.min(blockIndex, block.getBlockIndex() - 1);
        step = block.getFirstStep() - 1;
      }
    } catch (RequestRefusedException | LogDamageException _) {
      // The applier waits until that block is flushed or repaired, so the request still holds.
    }
    return blockIndex;
  }

  private byte[] signStatement(StepStatement statement) {
    return new Certificate(statement, List.of(signer.signStatement(statement))).encode();
  }

  private BlockHeader readFinalBlock(long step) {
    if (reader == null) {
      reader = directory.getLog().newReader();
    }
    // If a prune has overtaken the query, the client's retry goes to the archive agent.
    refuseUnless(reader.seekStep(step), FeedError.NOT_FINAL);
    BlockHeader block = reader.readFinalBlock();
    if (block == null) {
      throw new RequestRefusedException(FeedError.NOT_FINAL);
    }
    return block;
  }

  private BlockHeader readArchivedBlock(long step) {
    try {
      BlockHeader block = archiveReader.readBlockOfStep(step);
      if (block != null) {
        return block;
      }
    } catch (DiskFailureException _) {
      throw new RequestRefusedException(FeedError.ARCHIVE_UNAVAILABLE);
    } catch (NovaraException _) {
      // The replica needs nothing in its archive, so a failure there ends only the query.
    }
    throw new RequestRefusedException(
        directory.getBackfillBlockIndex() > 0 ? FeedError.NOT_SYNCED : FeedError.PRUNED);
  }

  private int copySegments(long step) {
    refuseUnless(directory.getArchive().tryCloseSegments(step), FeedError.NOT_FINAL);
    return directory.getArchive().copySegments(step);
  }

  private byte[] pruneSegments(long blockIndex, long step) {
    int segmentCount = 0;
    var failures = new ArrayList<String>();
    try {
      segmentCount =
          step > 0
              ? copySegments(step)
              : directory.archiveSegments(blockIndex, boundarySnapshots::prepareBoundary);
    } catch (ArchiveFailureException | DiskFullException exception) {
      failures.add(String.valueOf(exception.getMessage()));
    }
    LogArchive archive = directory.getArchive();
    for (String defect = archive.pollDefect(); defect != null; defect = archive.pollDefect()) {
      failures.add(defect);
    }
    failures.forEach(
        failure ->
            System.getLogger(QueryService.class.getName())
                .log(System.Logger.Level.WARNING, "prune: " + failure));
    return new PruneResult(segmentCount, failures.isEmpty() ? "" : failures.getFirst()).encode();
  }
}
