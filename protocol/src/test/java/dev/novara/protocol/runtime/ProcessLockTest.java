package dev.novara.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ProcessLockTest {
  @TempDir private Path directory;

  @Test
  void anAttemptThroughAnotherPathIsRefusedAndKeepsTheLock() throws IOException {
    Path path = directory.resolve("lock");
    Path alias = Files.createSymbolicLink(directory.resolve("alias"), directory).resolve("lock");

    try (var _ = ProcessLock.acquire(path, "the lane")) {
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatThrownBy(() -> ProcessLock.acquire(alias, "the lane"))
            .isInstanceOf(NovaraException.class)
            .hasMessageContaining("the lane is in use");
        System.gc();
        assertThat(isLockedInKernel(path)).isTrue();
      }
    }

    assertThat(isLockedInKernel(path)).isFalse();
    Files.delete(path);
    try (var _ = ProcessLock.waitForSharedLock(alias, "the lane")) {
      System.gc();
      assertThat(isLockedInKernel(path)).isTrue();
    }
  }

  @Test
  void anAttemptOfAClassLoaderThatIsThenCollectedKeepsTheLock() throws Exception {
    Path path = directory.resolve("lock");
    try (var _ = ProcessLock.acquire(path, "the lane")) {
      assertThat(tryAcquireInNewClassLoader(path)).isNull();
      for (int count = 0; count < 10; count++) {
        System.gc();
        assertThat(isLockedInKernel(path)).isTrue();
      }
    }
  }

  private static Object tryAcquireInNewClassLoader(Path path) throws Exception {
    URL[] urls = {ProcessLock.class.getProtectionDomain().getCodeSource().getLocation()};
    try (var loader = new URLClassLoader(urls, ClassLoader.getPlatformClassLoader())) {
      Class<?> type = loader.loadClass(ProcessLock.class.getName());
      return type.getMethod("tryAcquire", Path.class).invoke(null, path);
    }
  }

  /** Unlike /proc/locks, a descriptor's list does not change with other processes' locks. */
  private static boolean isLockedInKernel(Path path) throws IOException {
    String lockSuffix = ":" + Files.getAttribute(path, "unix:ino") + " 0 EOF";
    try (var descriptors = Files.newDirectoryStream(Path.of("/proc/self/fdinfo"))) {
      for (Path descriptor : descriptors) {
        try {
          if (Files.readString(descriptor).contains(lockSuffix)) {
            return true;
          }
        } catch (IOException _) {
          // Another thread has closed that descriptor.
        }
      }
    }
    return false;
  }
}
