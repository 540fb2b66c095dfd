package dev.novara.protocol.lane;

import java.nio.file.Path;

/** Creates the files that scripts/attribute-late-responses reads. */
public final class StallLog {
  private StallLog() {}

  public static CommitTrace create(String name, int capacity) {
    String directory = System.getProperty("novara.stalls");
    return directory == null
        ? null
        : CommitTrace.create(
            Path.of(directory, name + "-" + System.nanoTime() + ".stalls"), capacity);
  }
}
