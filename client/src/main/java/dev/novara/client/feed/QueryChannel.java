package dev.novara.client.feed;

import static dev.novara.protocol.feed.FeedMessages.HEADER_BYTES;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.protocol.Incarnations;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.feed.FeedError;
import dev.novara.protocol.feed.FeedMessages;
import dev.novara.protocol.feed.FeedRequest;
import dev.novara.protocol.feed.OpenOrders;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Network.Connection;
import dev.novara.protocol.net.Principal;
import java.io.ByteArrayOutputStream;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The connection to one replica and its one query in progress. */
final class QueryChannel {
  private final Network network;
  private final InetSocketAddress address;
  private final int replicaIndex;
  private final UnsafeBuffer requestBuffer = new UnsafeBuffer(new byte[FeedRequest.BYTES]);
  private final ByteArrayOutputStream result = new ByteArrayOutputStream();
  private @Nullable Connection connection;
  private boolean isPending;

  /** If the query is a SUBSCRIBE, the final step that ends it, or else 0. */
  private long awaitedFinalStep;

  private long incarnation;
  private @Nullable String failure;
  private @Nullable FeedError error;

  QueryChannel(Network network, InetSocketAddress address, int replicaIndex) {
    this.network = network;
    this.address = address;
    this.replicaIndex = replicaIndex;
  }

  int getReplicaIndex() {
    return replicaIndex;
  }

  boolean isPending() {
    return isPending;
  }

  boolean hasResult() {
    return !isPending && failure == null;
  }

  boolean hasTemporaryError() {
    return error != null && error.isTemporary();
  }

  boolean hasPermanentError() {
    return error != null && !error.isTemporary();
  }

  byte[] getResult() {
    return result.toByteArray();
  }

  String getName() {
    return Principal.ofReplica(replicaIndex).getName();
  }

  String getFailure() {
    return String.valueOf(failure);
  }

  boolean ownsConnection(Connection source) {
    return source.equals(connection);
  }

  void startQuery(FeedRequest request) {
    request.encode(requestBuffer);
    result.reset();
    awaitedFinalStep = request.type() == FeedRequest.SUBSCRIBE ? request.step() : 0;
    incarnation = 0;
    isPending = true;
    failure = null;
    error = null;
    if (connection == null) {
      connection = network.connect(address, Principal.ofReplica(replicaIndex));
    } else {
      sendRequest(connection);
    }
  }

  void sendRequest(Connection source) {
    if (!source.send(requestBuffer, 0, FeedRequest.BYTES)) {
      abort(source.getCloseReason());
    }
  }

  void receiveMessage(DirectBuffer buffer, int offset, int length) {
    try {
      int type = FeedMessages.decodeType(buffer, offset, length);
      int option = FeedMessages.getOption(buffer, offset);
      if (isPending && type == FeedMessages.ERROR) {
        error = FeedMessages.decodeEnum(FeedError.class, option);
        failure = error.getDescription();
        isPending = false;
      } else if (isPending && awaitedFinalStep > 0) {
        receiveHistory(type, buffer, offset, length);
      } else if (isPending
          && type == FeedMessages.RESULT
          && result.size() + length - HEADER_BYTES <= OpenOrders.MAX_BYTES) {
        byte[] part = new byte[length - HEADER_BYTES];
        buffer.getBytes(offset + HEADER_BYTES, part);
        result.writeBytes(part);
        isPending = option != 0;
      } else {
        throw new MalformedDataException("unexpected feed message of type " + type);
      }
    } catch (NovaraException exception) {
      abort(String.valueOf(exception.getMessage()));
    }
  }

  /** The result of a SUBSCRIBE is the id of the last incarnation in the final history. */
  private void receiveHistory(int type, DirectBuffer buffer, int offset, int length) {
    if (type == FeedMessages.EPOCH) {
      FeedMessages.checkLength(length == FeedMessages.EPOCH_BYTES, length);
      int epoch = buffer.getInt(offset + FeedMessages.EPOCH_NUMBER_OFFSET, LITTLE_ENDIAN);
      if (Incarnations.getGeneration(epoch) != incarnation >>> Integer.SIZE) {
        int epochId = buffer.getInt(offset + FeedMessages.EPOCH_ID_OFFSET, LITTLE_ENDIAN);
        incarnation = Incarnations.getId(epoch, epochId);
      }
      return;
    }
    FeedMessages.checkLength(
        type == FeedMessages.FINALITY && length == FeedMessages.FINALITY_BYTES, length);
    long finalStep = buffer.getLong(offset + FeedMessages.STEP_OFFSET, LITTLE_ENDIAN);
    // A SUBSCRIBE cannot name step 0.
    if (Math.max(1, finalStep) >= awaitedFinalStep) {
      result.writeBytes(ByteBuffer.allocate(Long.BYTES).putLong(incarnation).array());
      isPending = false;
      abort("only a close ends a subscription");
    }
  }

  /** Closes the connection, so that a late response cannot answer the next query. */
  void abort(String reason) {
    if (connection != null) {
      connection.close();
      connection = null;
    }
    if (isPending) {
      rejectResult(reason);
    }
  }

  void rejectResult(String reason) {
    isPending = false;
    failure = reason;
  }
}
