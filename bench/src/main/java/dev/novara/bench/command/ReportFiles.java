package dev.novara.bench.command;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.novara.bench.report.HtmlReport;
import dev.novara.bench.report.Report;
import dev.novara.bench.report.TextReport;
import dev.novara.cluster.command.JsonOutput;
import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The report options, as a picocli mixin. */
final class ReportFiles {
  private static final int EXIT_BROKEN_PROMISE = 1;

  @Option(names = "--json", paramLabel = "FILE", description = "Also write the report as JSON.")
  private @Nullable Path jsonFile;

  @Option(
      names = "--report",
      paramLabel = "FILE.html",
      description = "Also write the report as a page with charts.")
  private @Nullable Path htmlFile;

  /** Refuses a file that could not be written after the run. */
  void checkWritable() {
    checkWritable(jsonFile);
    checkWritable(htmlFile);
  }

  /** Writes the report in each format, and returns the exit code. */
  int writeReport(Report report, PrintWriter output) throws IOException {
    output.print(TextReport.formatReport(report));
    output.flush();
    if (jsonFile != null) {
      Files.writeString(jsonFile, convertToJson(report).toPrettyString() + "\n");
    }
    if (htmlFile != null) {
      Files.writeString(htmlFile, HtmlReport.formatReport(report));
    }
    return report.hasPassed() ? 0 : EXIT_BROKEN_PROMISE;
  }

  /** The totals are keys of the top-level object. */
  private static ObjectNode convertToJson(Report report) {
    ObjectNode details = JsonOutput.getMapper().valueToTree(report);
    var json = (ObjectNode) details.remove("totals");
    return json.setAll(details);
  }

  private static void checkWritable(@Nullable Path file) {
    if (file != null) {
      Path directory = file.toAbsolutePath().resolveSibling("");
      boolean isWritable =
          Files.exists(file)
              ? Files.isWritable(file)
              : Files.isDirectory(directory) && Files.isWritable(directory);
      if (!isWritable || Files.isDirectory(file)) {
        throw new NovaraException(
            "cannot write "
                + file
                + ": it is a directory, or its directory is absent or read-only");
      }
    }
  }
}
