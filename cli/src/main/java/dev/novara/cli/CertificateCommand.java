package dev.novara.cli;

import dev.novara.client.feed.FeedQueries;
import dev.novara.protocol.Ranges;
import dev.novara.protocol.certificate.Certificate;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "certificate",
    description = "Collects three replicas' signed votes for a final step, for 'novara verify'.")
final class CertificateCommand implements Callable<Integer> {
  @Mixin private FeedAccess.Options options = new FeedAccess.Options();

  @Option(names = "--step", paramLabel = "STEP", required = true, description = "The step.")
  private long step;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      required = true,
      description = "The certificate file to write.")
  private Path outputFile = Path.of("");

  @Override
  public Integer call() throws IOException {
    Ranges.checkMinimum("--step", step, 1);
    FeedAccess access = options.loadAccess();
    try (FeedQueries queries = access.openQueries()) {
      Certificate certificate = queries.getCertificate(step, access.keys());
      Files.write(outputFile, certificate.encode());
      System.out.print(VerifyCommand.describeCertificate(certificate));
    }
    return 0;
  }
}
