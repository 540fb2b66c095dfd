package dev.novara.cli.records;

import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * Joins the text of parts that several threads produce, in the order of their indexes. The current
 * part writes to the output. A later one writes to a temporary file without a name, and waits when
 * that is full, so the memory is constant.
 */
final class OrderedOutput {
  private final PrintStream output;
  private final Path spillDirectory;
  private final long maxSpillBytes;

  // Written under the lock of this object.
  private volatile int currentIndex;
  private volatile boolean isAborted;

  /** {@code maxSpillBytes} limits the file of each open part. */
  OrderedOutput(PrintStream output, Path spillDirectory, long maxSpillBytes) {
    this.output = output;
    this.spillDirectory = spillDirectory;
    this.maxSpillBytes = maxSpillBytes;
  }

  /**
   * Lets {@code writer} write the part, and blocks until that is in the output. An exception of
   * {@code writer} follows the text before it, and discards all later parts. Returns false if the
   * part was discarded, or the output is closed.
   */
  boolean writePart(int index, Consumer<Part> writer) {
    boolean isWritten = false;
    var part = new Part(index);
    try {
      try {
        if (!isAborted) {
          writer.accept(part);
        }
      } catch (RuntimeException exception) {
        if (part.awaitTurn()) {
          throw exception;
        }
      }
      isWritten = part.awaitTurn();
      return isWritten;
    } finally {
      CloseHelper.quietClose(part.spillFile);
      endPart(index, isWritten);
    }
  }

  private synchronized void endPart(int index, boolean isWritten) {
    if (isWritten) {
      currentIndex = index + 1;
    } else {
      isAborted = true;
    }
    notifyAll();
  }

  private synchronized void waitUntilCurrent(int index) throws InterruptedException {
    while (currentIndex != index && !isAborted) {
      wait();
    }
  }

  /** One thread uses an instance. */
  final class Part {
    private final int index;
    private @Nullable FileChannel spillFile;
    private long spillBytes;

    private Part(int index) {
      this.index = index;
    }

    /** Returns false if the text is discarded, or the output is closed. */
    boolean appendText(CharSequence text) {
      byte[] bytes = text.toString().getBytes(StandardCharsets.UTF_8);
      if (index != currentIndex && spillBytes + bytes.length <= maxSpillBytes && trySpill(bytes)) {
        return !isAborted;
      }
      if (!awaitTurn()) {
        return false;
      }
      output.write(bytes, 0, bytes.length);
      return !output.checkError();
    }

    /** Blocks until all earlier text is in the output, and returns false if it never will be. */
    boolean awaitTurn() {
      try {
        waitUntilCurrent(index);
        if (spillFile != null && !isAborted) {
          try (FileChannel file = spillFile) {
            spillFile = null;
            Channels.newInputStream(file.truncate(spillBytes).position(0)).transferTo(output);
          }
        }
      } catch (IOException | InterruptedException exception) {
        throw new NovaraException(
            "cannot read a temporary file in %s: %s".formatted(spillDirectory, exception),
            exception);
      }
      return !isAborted && !output.checkError();
    }

    /** A full or missing directory costs only the parallelism. */
    private boolean trySpill(byte[] bytes) {
      try {
        if (spillFile == null) {
          spillFile =
              FileChannel.open(
                  Files.createTempFile(spillDirectory, "novara-", ".csv"),
                  StandardOpenOption.READ,
                  StandardOpenOption.WRITE,
                  StandardOpenOption.DELETE_ON_CLOSE);
        }
        Channels.newOutputStream(spillFile).write(bytes);
        spillBytes += bytes.length;
        return true;
      } catch (IOException _) {
        return false;
      }
    }
  }
}
