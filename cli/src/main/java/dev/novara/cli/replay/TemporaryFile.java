package dev.novara.cli.replay;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.novara.protocol.IoErrors;
import dev.novara.protocol.NovaraException;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file that is unlinked from the start, so that no exit leaves it behind. */
final class TemporaryFile implements AutoCloseable {
  private final Path directory;
  private final FileChannel channel;

  TemporaryFile(Path directory) {
    this.directory = directory;
    try {
      Path path = Files.createTempFile(directory, "novara-replay-", ".tmp");
      channel = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
    } catch (IOException exception) {
      throw createException(exception);
    }
  }

  void appendBytes(ByteBuffer bytes) {
    try {
      while (bytes.hasRemaining()) {
        channel.write(bytes);
      }
    } catch (IOException exception) {
      throw createException(exception);
    }
  }

  /** Fills {@code bytes}, whose position must be 0. Another thread may append meanwhile. */
  void readBytes(long offset, ByteBuffer bytes) {
    try {
      while (bytes.hasRemaining()) {
        if (channel.read(bytes, offset + bytes.position()) < 0) {
          throw new EOFException("the file ends before offset " + (offset + bytes.limit()));
        }
      }
    } catch (IOException exception) {
      throw createException(exception);
    }
  }

  void copyTo(OutputStream output) throws IOException {
    Channels.newInputStream(channel.position(0)).transferTo(output);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private NovaraException createException(IOException cause) {
    return IoErrors.createException(
        "cannot use a temporary file in " + directory + " (TMPDIR sets the directory)", cause);
  }
}
