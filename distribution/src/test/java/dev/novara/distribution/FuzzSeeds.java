package dev.novara.distribution;

import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Writes the inputs of a fuzz target's optional {@code createSeeds} method to its corpus. */
public final class FuzzSeeds {
  private FuzzSeeds() {}

  /** The arguments are the target's class name and the corpus directory. */
  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createDirectories(Path.of(arguments[1]));
    for (Method method : Class.forName(arguments[0]).getMethods()) {
      if (method.getName().equals("createSeeds")) {
        List<?> seeds = (List<?>) method.invoke(null);
        for (int index = 0; index < seeds.size(); index++) {
          Files.write(directory.resolve("seed" + index), (byte[]) seeds.get(index));
        }
      }
    }
  }
}
