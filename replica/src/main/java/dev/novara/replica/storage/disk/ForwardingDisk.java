package dev.novara.replica.storage.disk;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A base class for decorators that delay or fail a disk's writes and flushes. */
public abstract class ForwardingDisk implements Disk {
  private final Disk delegate;

  protected ForwardingDisk(Disk delegate) {
    this.delegate = delegate;
  }

  /** Runs before each write to the file {@code name}. */
  protected void beforeWrite(String name) {}

  /** Runs before each flush of the file {@code name}. */
  protected void beforeFlush(String name) {}

  /** Runs before each close of the file {@code name}. */
  protected void beforeClose(String name) {}

  /** Flushes {@code file}, whose name is {@code name}. */
  protected void flushFile(String name, File file) {
    beforeFlush(name);
    file.flush();
  }

  /** Runs after each read of a file. */
  protected void afterRead(int byteCount) {}

  @Override
  public String getLocation() {
    return delegate.getLocation();
  }

  @Override
  public ByteBuffer allocateBuffer(int capacityBytes) {
    return delegate.allocateBuffer(capacityBytes);
  }

  @Override
  public void releaseBuffer(ByteBuffer buffer) {
    delegate.releaseBuffer(buffer);
  }

  @Override
  public Lock acquireLock() {
    return delegate.acquireLock();
  }

  @Override
  public List<String> listFiles() {
    return delegate.listFiles();
  }

  @Override
  public void rename(String sourceName, String targetName) {
    delegate.rename(sourceName, targetName);
  }

  @Override
  public void delete(String name) {
    delegate.delete(name);
  }

  @Override
  public void addToArchive(String name, String archivedName) {
    delegate.addToArchive(name, archivedName);
  }

  @Override
  public @Nullable Disk openArchive() {
    return delegate.openArchive();
  }

  @Override
  public void syncDirectory() {
    delegate.syncDirectory();
  }

  @Override
  public boolean hasSpareSpace() {
    return delegate.hasSpareSpace();
  }

  @Override
  public File open(String name, Mode mode) {
    File file = delegate.open(name, mode);
    return new File() {
      @Override
      public long getSize() {
        return file.getSize();
      }

      @Override
      public void read(ByteBuffer buffer, long position) {
        int byteCount = buffer.remaining();
        file.read(buffer, position);
        afterRead(byteCount);
      }

      @Override
      public void write(ByteBuffer buffer, long position) {
        beforeWrite(name);
        file.write(buffer, position);
      }

      @Override
      public void flush() {
        flushFile(name, file);
      }

      @Override
      public void close() {
        beforeClose(name);
        file.close();
      }
    };
  }
}
