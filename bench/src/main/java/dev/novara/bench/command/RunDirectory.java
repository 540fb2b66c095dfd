package dev.novara.bench.command;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.novara.bench.load.RunPlan;
import java.io.IOException;
import java.nio.file.Path;

/** The files in shared memory through which a benchmark and its child processes communicate. */
record RunDirectory(Path path) {
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setVisibility(PropertyAccessor.GETTER, Visibility.NONE)
          .setVisibility(PropertyAccessor.FIELD, Visibility.ANY);

  void writePlan(RunPlan plan) throws IOException {
    MAPPER.writeValue(path.resolve("plan.json").toFile(), plan);
  }

  RunPlan readPlan() throws IOException {
    return MAPPER.readValue(path.resolve("plan.json").toFile(), RunPlan.class);
  }

  Path getControlFile() {
    return path.resolve("control");
  }

  Path getLaneRecording(int lane) {
    return path.resolve("lane" + lane + ".recording");
  }

  Path getClientState(int lane) {
    return path.resolve("lane" + lane + ".state");
  }

  Path getWitnessRecording(int witnessIndex) {
    return path.resolve("witness" + witnessIndex + ".recording");
  }
}
