package dev.novara.platform.file;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the attributes of block devices from sysfs (Documentation/ABI/stable/sysfs-block). */
public final class BlockDevices {
  private static final Path DEVICES_BY_NUMBER = Path.of("/sys/dev/block");

  private BlockDevices() {}

  /**
   * Returns the size that the device under {@code path} rewrites for a smaller write, or 0 if Linux
   * names no block device, as for tmpfs or NFS. An absent path has the device of its parent.
   */
  public static long readWriteUnitBytes(Path path) {
    Path existingPath = path.toAbsolutePath();
    while (!Files.exists(existingPath) && existingPath.getParent() != null) {
      existingPath = existingPath.getParent();
    }
    try {
      long deviceNumber = (Long) Files.getAttribute(existingPath, "unix:dev");
      return readWriteUnitBytes(DEVICES_BY_NUMBER, deviceNumber);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  static long readWriteUnitBytes(Path devicesByNumber, long deviceNumber) throws IOException {
    // The kernel's st_dev has a 12-bit major number between the two parts of a 20-bit minor number.
    long major = (deviceNumber >>> 8) & 0xFFF;
    long minor = (deviceNumber & 0xFF) | ((deviceNumber >>> 12) & 0xFFF00);
    Path device = devicesByNumber.resolve(major + ":" + minor);
    return Files.exists(device) ? readDeviceUnitBytes(device) : 0;
  }

  private static long readDeviceUnitBytes(Path device) throws IOException {
    Path disk = Files.exists(device.resolve("partition")) ? device.resolve("..") : device;
    long lowerUnitBytes = 0;
    try (DirectoryStream<Path> lowerDevices = Files.newDirectoryStream(disk.resolve("slaves"))) {
      for (Path lowerDevice : lowerDevices) {
        lowerUnitBytes = Math.max(lowerUnitBytes, readDeviceUnitBytes(lowerDevice));
      }
    }
    // The minimum_io_size of a stacked device is its chunk size, which it does not rewrite whole.
    return Math.max(
        readQueueLimit(disk, "physical_block_size"),
        lowerUnitBytes > 0 ? lowerUnitBytes : readQueueLimit(disk, "minimum_io_size"));
  }

  private static long readQueueLimit(Path disk, String name) throws IOException {
    return Long.parseLong(Files.readString(disk.resolve("queue").resolve(name)).strip());
  }
}
