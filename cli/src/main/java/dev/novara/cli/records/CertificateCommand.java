package dev.novara.cli.records;

import dev.novara.cli.FeedAccess;
import dev.novara.client.feed.FeedQueries;
import dev.novara.protocol.Ranges;
import dev.novara.protocol.certificate.Certificate;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "certificate",
    description = "Collects three replicas' signed votes for a final step, for 'novara verify'.")
public final class CertificateCommand implements Callable<Integer> {
  @Mixin private FeedAccess.Options options = new FeedAccess.Options();

  @Option(names = "--step", paramLabel = "STEP", required = true, description = "The step.")
  private long step;

  @ArgGroup(exclusive = false)
  private @Nullable MakerOrder makerOrder;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      required = true,
      description = "The certificate file to write.")
  private Path outputFile = Path.of("");

  static final class MakerOrder {
    @Option(
        names = "--maker-firm",
        paramLabel = "N",
        required = true,
        description =
            "Certifies the step's fill of a resting order of this firm, instead of its request.")
    private int firm;

    @Option(
        names = "--maker-order-id",
        paramLabel = "ID",
        required = true,
        description = "The resting order.")
    private long id;
  }

  @Override
  public Integer call() throws IOException {
    Ranges.checkMinimum("--step", step, 1);
    FeedAccess access = options.loadAccess();
    try (FeedQueries queries = access.openQueries()) {
      Certificate certificate =
          makerOrder == null
              ? queries.getCertificate(step, access.keys())
              : queries.getFillCertificate(step, makerOrder.firm, makerOrder.id, access.keys());
      Files.write(outputFile, certificate.encode());
      System.out.print(VerifyCommand.describeCertificate(certificate));
    }
    return 0;
  }
}
