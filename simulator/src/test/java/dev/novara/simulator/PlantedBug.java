package dev.novara.simulator;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.function.Consumer;

/** Protocol bugs, each an edit of the bytecode of production methods. */
enum PlantedBug {
  VOTE_BEFORE_FLUSH(
      "consensus.voter.Voter",
      "getVotePosition",
      replaceCall("getFlushedPosition", PlantedBug::loadTailPosition)),
  COUNT_OLD_EPOCH_VOTES(
      "consensus.proposer.Replicator",
      "isCounted",
      replaceField("epochStartIndex", code -> code.pop().lconst_0())),
  ELECT_BY_LOG_LENGTH(
      "consensus.messages.LogSummary",
      "isAheadOf",
      replaceCall("getLastEpoch", code -> code.pop().iconst_0())),
  WIPED_REPLICA_VOTES(
      "consensus.voter.Voter", "getBootState", replaceField("EMPTY", PlantedBug::loadSyncedState)),
  RESTARTED_REPLICA_VOTES(
      "consensus.voter.Voter",
      "getBootState",
      replaceField("RESTARTED", PlantedBug::loadSyncedState)),
  GRANT_BEFORE_PROMISE_FLUSH(
      "consensus.voter.Voter",
      "isGrantReady",
      // The log counts as not durable while any write is pending, that of the promise included.
      replaceCall("isPromiseDurable", code -> code.pop().iconst_1())
          .andThen(replaceCall("isLogDurable", code -> code.pop().iconst_1()))),
  SKIP_BLOCKS_WITHOUT_QUORUM("consensus.catchup.PeerCatchUp", "canSkipBlocks", replaceResult(1)),
  INCOMPLETE_PEER_OFFERS_SNAPSHOT(
      "replica.storage.ReplicaDirectory", "isLogComplete", replaceResult(1)),
  ZEROED_FILE_RENAMED_WITHOUT_SYNC(
      "replica.storage.log.SegmentMaintenance",
      "openReplacedSpare",
      replaceCall("syncDirectory", CodeBuilder::pop)),
  IGNORE_PROMISE("consensus.voter.Voter", "isFenced", replaceResult(0)),
  COUNT_EMPTY_GRANTS(
      "consensus.election.ElectionQuorum",
      "isSafe",
      replaceField("emptyCount", code -> code.pop().iconst_0())),
  COUNT_ONE_ROLLBACK(
      "consensus.election.ElectionQuorum",
      "isSafe",
      replaceCall(
          "min",
          code ->
              code.pop()
                  .iconst_1()
                  .invokestatic(
                      ClassDesc.of("java.lang.Math"),
                      "min",
                      MethodTypeDesc.ofDescriptor("(II)I")))),
  REJOIN_WITHOUT_BARRIER("consensus.voter.Voter", "hasCaughtUp", replaceResult(1)),
  APPLY_BEFORE_INCARNATION_IS_FINAL(
      "consensus.proposer.Proposer", "isIncarnationFinal", replaceResult(1)),
  ADMIT_OTHER_INCARNATION("consensus.election.IncarnationSelector", "isMember", replaceResult(1)),
  READ_NO_ARCHIVED_BLOCK(
      "replica.storage.archive.ArchiveReader",
      "readBlock",
      replaceCall("searchFiles", code -> code.pop2().pop().aconst_null())),
  RESTORE_UNFINALIZED_STEPS(
      "replica.storage.StoredLog",
      "findFinalBlockIndex",
      replaceCall("findFinalBlockIndex", code -> code.pop2().loadConstant(Long.MAX_VALUE))),
  KEEP_REVOKED_STEPS(
      "consensus.catchup.LogFollower",
      "discardAfter",
      replaceCall("restartAfter", CodeBuilder::pop2)),
  SKIP_BOOK_ROLLBACK(
      "sequencer.round.RoundEngine", "commit", replaceCall("rollback", CodeBuilder::pop)),
  /** The client's check is disabled too, so that the simulator's own must find the reused step. */
  KEEP_ROLLED_BACK_RESPONSES(
      new Edit(
          "sequencer.round.RoundEngine", "commit", replaceCall("clearResponses", CodeBuilder::pop)),
      new Edit("protocol.lane.SlotChecker", "isNextResponse", replaceResult(1))),
  IGNORE_LOST_EXCHANGE("sequencer.round.DecisionWriter", "tryCommit", replaceResult(1)),
  CUTOFF_FAR_AHEAD_OF_CLOCK(
      new Edit(
          "sequencer.round.RoundPlanner",
          "chooseCutoff",
          replaceCall("max", code -> code.pop2().loadConstant(6_000_000L).ladd())),
      new Edit(
          "sequencer.round.DecisionWriter", "tryCommit", replaceCall("min", CodeBuilder::pop2))),
  COUNT_REPLICA_WITH_HUNG_DISK("consensus.proposer.Replicator", "isVoteOverdue", replaceResult(0)),
  FIXED_ELECTION_TIMEOUT(
      "consensus.election.Candidacy",
      "getAttemptTimeoutNanos",
      replaceField("timeoutFactor", code -> code.pop().iconst_1())),
  /** The wait for a silent peer then outlasts each epoch, whose end resets the count of peers. */
  FORGET_FAILED_PEERS(
      new Edit(
          "consensus.catchup.PeerCatchUp",
          "doWork",
          replaceCall("getConnectionTimeoutNanos", code -> code.pop().lconst_0())),
      new Edit(
          "consensus.election.Candidacy",
          "getAttemptTimeoutNanos",
          replaceField("timeoutFactor", code -> code.pop().iconst_1()))),
  /** The client's check is disabled too, because the sequencer's alone decides few requests. */
  ORDERS_WITHOUT_REGISTRATION(
      new Edit("sequencer.round.RegistrationGate", "isRegistrationMissing", replaceResult(0)),
      new Edit("client.lane.DisconnectRegistration", "isRequestBlocked", replaceResult(0))),
  CONNECTED_WITHOUT_REGISTRATION(
      "client.lane.DisconnectRegistration", "isInitialRequestPending", replaceResult(0)),
  NO_CANCEL_ON_DISCONNECT(
      "sequencer.control.DisconnectMonitor", "isDisconnected", replaceResult(0)),
  EARLY_CANCEL_ON_DISCONNECT(
      "sequencer.control.DisconnectMonitor",
      "isDisconnected",
      replaceCall(
          "getDisconnectTimeoutNanos",
          code ->
              code.invokevirtual(
                      describeClass("book.VenueControls"),
                      "getDisconnectTimeoutNanos",
                      MethodTypeDesc.ofDescriptor("(I)J"))
                  .iconst_1()
                  .lshr())),
  IGNORE_POLLS_ON_OTHER_HOSTS(
      "sequencer.control.VenueController",
      "onPollReport",
      replaceCall("onPollReport", CodeBuilder::pop2)),
  REGISTER_WITHOUT_CLIENT(
      new Edit(
          "sequencer.control.DisconnectMonitor",
          "continuePass",
          replaceField("hasClient", code -> code.pop().iconst_1())),
      new Edit(
          "sequencer.control.DisconnectMonitor",
          "scanLane",
          replaceCall("isRequestPending", code -> code.pop().iconst_1()))),
  CONTROL_ANSWERED_BEFORE_FINAL(
      "sequencer.control.OperatorRequests",
      "isFinal",
      replaceField(
          "step",
          code ->
              code.getfield(
                      describeClass("sequencer.control.OperatorRequests$Request"),
                      "step",
                      ConstantDescs.CD_long)
                  .lconst_0()
                  .lcmp()
                  .i2l())),
  CONTROL_COPIES_APPLIED(
      "sequencer.control.OperatorRequests",
      "addRequest",
      replaceCall("get", code -> code.pop2().aconst_null())),
  BIND_WITH_OLD_CHALLENGE(
      "sequencer.ingress.BindChallenges",
      "clearChallenges",
      replaceCall("clear", CodeBuilder::pop)),
  REQUEST_WITH_OLD_TOKEN(
      "sequencer.ingress.IngressAgent$LinkHandler", "isCurrentToken", replaceResult(1)),
  BOUND_BEFORE_FENCE_IS_FINAL("sequencer.ingress.Fence", "isFinal", replaceResult(1)),
  NO_EVENTS_OF_THE_BIND(
      "sequencer.ingress.EventForwarder",
      "resendEvents",
      replaceCall("tryForwardEntry", code -> code.pop().pop2().pop2().iconst_1())),
  REQUEST_BEFORE_ITS_RECORD(
      "sequencer.ingress.RequestQueue",
      "isAwaitingRecords",
      replaceCall("getReadPosition", code -> code.pop().loadConstant(Long.MAX_VALUE))),
  RECORDS_OF_AN_OLD_EPOCH(
      "sequencer.replication.EncoderAgent",
      "startEpoch",
      replaceCall("drainRecords", code -> code.pop().iconst_0())),
  NO_STEP_FOR_RECORDS(
      "sequencer.control.FenceSubmitter",
      "submitNoOp",
      replaceCall("trySubmit", code -> code.pop2().pop().iconst_1())),
  FINAL_BY_STEP_ALONE(
      "client.events.FinalityView",
      "getOutcome",
      replaceCall("getFinalStep", PlantedBug::loadFinalStep));

  /** {@code className} is relative to {@code dev.novara}. */
  record Edit(String className, String methodName, CodeTransform transform) {}

  @SuppressWarnings("ImmutableEnumChecker") // The transforms hold no state.
  final List<Edit> edits;

  PlantedBug(String className, String methodName, CodeTransform transform) {
    this(new Edit(className, methodName, transform));
  }

  PlantedBug(Edit... edits) {
    this.edits = List.of(edits);
  }

  private static CodeTransform replaceCall(String name, Consumer<CodeBuilder> replacement) {
    return (code, element) -> {
      if (element instanceof InvokeInstruction call && call.name().equalsString(name)) {
        replacement.accept(code);
      } else {
        code.with(element);
      }
    };
  }

  private static CodeTransform replaceField(String name, Consumer<CodeBuilder> replacement) {
    return (code, element) -> {
      if (element instanceof FieldInstruction access && access.name().equalsString(name)) {
        replacement.accept(code);
      } else {
        code.with(element);
      }
    };
  }

  private static CodeTransform replaceResult(int value) {
    return (code, element) -> {
      if (element instanceof ReturnInstruction) {
        code.pop().loadConstant(value);
      }
      code.with(element);
    };
  }

  private static void loadTailPosition(CodeBuilder code) {
    ClassDesc tail = describeClass("consensus.log.LogTail");
    code.invokeinterface(
            describeClass("consensus.voter.VoterStorage"), "getTail", MethodTypeDesc.of(tail))
        .invokevirtual(
            tail, "getPosition", MethodTypeDesc.of(describeClass("protocol.block.LogPosition")));
  }

  private static void loadSyncedState(CodeBuilder code) {
    ClassDesc state = describeClass("consensus.codec.ReplicaState");
    code.getstatic(state, "SYNCED", state);
  }

  private static void loadFinalStep(CodeBuilder code) {
    code.pop()
        .invokevirtual(
            describeClass("client.events.FinalityView"),
            "getFinalStep",
            MethodTypeDesc.ofDescriptor("()J"));
  }

  private static ClassDesc describeClass(String name) {
    return ClassDesc.of("dev.novara." + name);
  }
}
