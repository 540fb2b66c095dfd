package dev.novara.cli;

import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.Ranges;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.block.BlockDecoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.StepFormat;
import dev.novara.replica.storage.StoredLog;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "export",
    description = {
      "Prints the steps in a replica's directory as CSV. It changes nothing.",
      "The last steps may not be final. Damaged blocks are skipped and named on standard error.",
      "Exit code: 0, or 1 if a block was skipped."
    })
final class ExportCommand implements Callable<Integer>, StoredLog.Visitor {
  private static final String HEADER =
      "step,epoch,firm,type,client_order_id,side,price,quantity,target_order_id,self_trade_prevention";

  private final BlockDecoder decoder = new BlockDecoder();
  private final StringBuilder rows = new StringBuilder();
  private @Nullable StepBatch steps;
  private boolean isDamaged;

  @Mixin private ReplicaDirectoryParameter directory = new ReplicaDirectoryParameter();

  @Option(
      names = "--from",
      paramLabel = "STEP",
      description = "The first step. Default: the first stored one.")
  private long fromStep = 1;

  @Option(
      names = "--to",
      paramLabel = "STEP",
      description = "The last step. Default: the last stored one.")
  private long toStep = Long.MAX_VALUE;

  @Override
  public Integer call() {
    Ranges.checkMinimum("--from", fromStep, 1);
    Ranges.checkMinimum("--to", toStep, fromStep);
    var log = new StoredLog(directory.openDisk());
    System.out.println(HEADER);
    log.visitBlocks(fromStep, this);
    return isDamaged ? ReplicaDirectoryParameter.EXIT_DAMAGED : 0;
  }

  @Override
  public boolean onBlock(BlockHeader block) {
    if (steps == null) {
      steps = new StepBatch(BlockHeader.MAX_STEPS);
    }
    decoder.decodeSteps(block, steps);
    rows.setLength(0);
    for (int index = 0; index < steps.getCount(); index++) {
      long step = block.getFirstStep() + index;
      if (step >= fromStep && step <= toStep) {
        rows.append(step).append(',').append(block.getEpoch()).append(',');
        appendRequest(steps, index);
      }
    }
    System.out.print(rows);
    return block.getLastStep() < toStep && !System.out.checkError();
  }

  @Override
  public void onDefect(String description) {
    isDamaged = true;
    System.err.println("novara: " + description);
  }

  private void appendRequest(StepBatch batch, int index) {
    int type = batch.getType(index);
    int flags = batch.getFlags(index);
    rows.append(batch.getFirm(index)).append(',').append(FeedNames.getTypeName(type)).append(',');
    appendCell(batch.getClientOrderId(index), true);
    rows.append(FeedNames.getRequestSideName(type, flags)).append(',');
    appendCell(batch.getPrice(index), StepFormat.hasPrice(type));
    appendCell(batch.getQuantity(index), StepFormat.hasQuantity(type));
    appendCell(batch.getTargetOrderId(index), StepFormat.hasTarget(type));
    rows.append((flags & OrderFlags.SELF_TRADE_PREVENTION) == 0 ? "\n" : "true\n");
  }

  private void appendCell(long value, boolean isUsed) {
    if (isUsed) {
      rows.append(value);
    }
    rows.append(',');
  }
}
