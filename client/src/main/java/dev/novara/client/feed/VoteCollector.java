package dev.novara.client.feed;

import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.certificate.Certificate;
import dev.novara.protocol.certificate.StepStatement;
import dev.novara.protocol.feed.FeedRequest;
import dev.novara.protocol.net.KeyDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Verifies the replicas' votes for one step as they arrive. */
final class VoteCollector {
  private final FeedRequest request;
  private final KeyDirectory keys;
  private final List<QueryChannel> remaining;
  private final Map<Integer, StepStatement> statements = new TreeMap<>();
  private final Map<Integer, Certificate.Vote> votes = new TreeMap<>();

  VoteCollector(FeedRequest request, KeyDirectory keys, List<QueryChannel> channels) {
    this.request = request;
    this.keys = keys;
    remaining = new ArrayList<>(channels);
  }

  /** Returns the channels that have given no valid vote. */
  List<QueryChannel> getRemaining() {
    return remaining;
  }

  Map<Integer, StepStatement> getStatements() {
    return statements;
  }

  void acceptResults() {
    remaining.removeIf(channel -> channel.hasResult() && addVote(channel));
  }

  /** Returns null unless a quorum has signed one statement. */
  @Nullable Certificate findCertificate() {
    for (StepStatement statement : statements.values()) {
      List<Certificate.Vote> matching =
          votes.values().stream()
              .filter(vote -> statement.equals(statements.get(vote.replicaIndex())))
              .limit(Limits.QUORUM_SIZE)
              .toList();
      if (matching.size() == Limits.QUORUM_SIZE) {
        return new Certificate(statement, matching);
      }
    }
    return null;
  }

  private boolean isRequested(StepStatement statement) {
    boolean isFill = request.type() == FeedRequest.FILL_VOTE;
    return statement.step() == request.step()
        && statement.isMakerFill() == isFill
        && (!isFill
            || (statement.firm() == request.option()
                && statement.clientOrderId() == request.argument()));
  }

  private boolean addVote(QueryChannel channel) {
    try {
      Certificate part = Certificate.decode(channel.getResult());
      part.verifySignatures(keys);
      if (!isRequested(part.statement())
          || part.votes().size() != 1
          || part.votes().getFirst().replicaIndex() != channel.getReplicaIndex()) {
        throw new FeedException("the vote is for another step or order, or from another replica");
      }
      statements.put(channel.getReplicaIndex(), part.statement());
      votes.put(channel.getReplicaIndex(), part.votes().getFirst());
      return true;
    } catch (NovaraException exception) {
      channel.rejectResult(String.valueOf(exception.getMessage()));
      return false;
    }
  }
}
