package dev.novara.client.remote;

import dev.novara.client.remote.codec.LogoutDecoder;
import java.io.IOException;
import java.net.ProtocolException;
import org.agrona.CloseHelper;

/** A client's connection that has logged on, with the fields of the gateway's LoggedOn message. */
public record GatewayConnection(
    ByteStream stream,
    MessageReader reader,
    MessageWriter writer,
    long clusterId,
    long finalityBoundNanos)
    implements AutoCloseable {

  /** The gateway has sent a Logout. */
  static final class LogoutException extends IOException {
    private static final long serialVersionUID = 1;

    /** Whether a retry would fail too. */
    final boolean isPermanent;

    private LogoutException(LogoutDecoder logout) {
      super(logout.reason());
      isPermanent = MessageReader.isSet(logout.isPermanentRaw());
    }

    static LogoutException decode(MessageReader reader) throws ProtocolException {
      return new LogoutException(reader.decode(new LogoutDecoder()));
    }
  }

  @Override
  public void close() {
    CloseHelper.quietClose(stream);
  }
}
