package dev.novara.cli.replay;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** Keeps its bytes in a temporary file until {@link #releaseBytes}, and then passes them on. */
final class DeferredOutput extends OutputStream {
  private final OutputStream output;
  private final TemporaryFile file;
  private boolean isReleased;

  DeferredOutput(OutputStream output, Path directory) {
    this.output = output;
    file = new TemporaryFile(directory);
  }

  synchronized void releaseBytes() throws IOException {
    file.copyTo(output);
    file.close();
    isReleased = true;
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) throws IOException {
    if (isReleased) {
      output.write(bytes, offset, length);
    } else {
      file.appendBytes(ByteBuffer.wrap(bytes, offset, length));
    }
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value});
  }

  /** Discards the bytes unless they were released. It leaves the underlying stream open. */
  @Override
  public void close() throws IOException {
    file.close();
  }
}
