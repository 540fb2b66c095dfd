package dev.novara.gateway.orders;

import dev.novara.cluster.command.OrderLabels;
import dev.novara.gateway.store.CommitCodec;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.Limits;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.feed.FeedStep;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes each firm's commits and accepted steps to its {@link FirmLabels}. */
public final class CommitLabels implements OrderLabels {
  private final CommitCodec codec = new CommitCodec();
  private final @Nullable Firm[] firms = new Firm[Limits.MAX_FIRMS];

  private record Firm(FirmLabels labels, List<byte[]> partialRecords) {}

  @Override
  public void addRecord(int firm, byte[] record) {
    if (!CommitCodec.isCommitRecord(record)) {
      return;
    }
    List<byte[]> partialRecords = getFirm(firm).partialRecords;
    if (CommitCodec.isFirstRecord(record)) {
      partialRecords.clear();
    } else if (partialRecords.isEmpty()) {
      return;
    }
    partialRecords.add(record);
    if (CommitCodec.isLastRecord(record)) {
      getFirm(firm).labels.applyCommit(codec.decodeCommit(partialRecords));
      partialRecords.clear();
    }
  }

  @Override
  public void addStep(FeedStep step) {
    if (step.getFirm() >= Limits.MAX_FIRMS || ResultCode.isRejection(step.getResultCode())) {
      return;
    }
    ControlStep control = step.getControl();
    if (control == null) {
      getFirm(step.getFirm()).labels.applyRequest(step.getClientOrderId(), step.getTargetOrderId());
    } else if (control.kind().hasFirm()) {
      getFirm(control.firm()).labels.applyControl(control);
    }
  }

  @Override
  public @Nullable Label findLabel(int firm, long bookOrderId, boolean hasAllRecords) {
    return getFirm(firm).labels.findLabel(bookOrderId, hasAllRecords);
  }

  private Firm getFirm(int index) {
    Firm firm = firms[index];
    if (firm == null) {
      firm = new Firm(new FirmLabels(), new ArrayList<>());
      firms[index] = firm;
    }
    return firm;
  }
}
