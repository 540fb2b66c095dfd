package dev.novara.cli.records;

import static java.util.stream.Collectors.joining;

import dev.novara.cli.FeedNames;
import dev.novara.cluster.command.ConfigOption;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.certificate.Certificate;
import dev.novara.protocol.certificate.InvalidCertificateException;
import dev.novara.protocol.certificate.StepStatement;
import dev.novara.protocol.net.KeyDirectory;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "verify",
    description = {
      "Checks a certificate offline, with the replicas' public keys alone.",
      "Exits with 0 if it proves that its step is final, and with 1 if it does not."
    })
public final class VerifyCommand implements Callable<Integer> {
  private static final int EXIT_INVALID = 1;

  @Mixin private ConfigOption configOption = new ConfigOption();

  @Parameters(paramLabel = "FILE", description = "The certificate file.")
  private Path certificateFile = Path.of("");

  @Option(
      names = "--keys",
      paramLabel = "DIRECTORY",
      description = "The directory of public.keys. Default: that of the cluster file.")
  private @Nullable Path keyDirectory;

  @Override
  public Integer call() throws IOException {
    KeyDirectory keys =
        KeyDirectory.open(
            keyDirectory != null ? keyDirectory : configOption.readConfig().keyDirectory());
    try (InputStream input = Files.newInputStream(certificateFile)) {
      Certificate certificate = Certificate.decode(input.readNBytes(Certificate.MAX_BYTES + 1));
      certificate.verify(keys);
      System.out.print(describeCertificate(certificate));
      return 0;
    } catch (InvalidCertificateException | MalformedDataException exception) {
      System.err.println("novara: " + certificateFile + ": " + exception.getMessage());
      return EXIT_INVALID;
    }
  }

  /** Describes a verified certificate. */
  static String describeCertificate(Certificate certificate) {
    StepStatement statement = certificate.statement();
    String time = new StepTimeFormat().formatTime(statement.timeMicros());
    return """
    step %d of epoch %d is final in cluster %016x
    block    %d, hash %s
    %s%s
    votes    %s
    """
        .formatted(
            statement.step(),
            statement.epoch(),
            statement.clusterId(),
            statement.blockIndex(),
            statement.blockHash(),
            time.isEmpty() ? "" : "time     " + time + "\n",
            statement.isMakerFill() ? describeFill(statement) : describeRequest(statement),
            certificate.votes().stream()
                .map(vote -> "replica" + vote.replicaIndex())
                .collect(joining(", ")));
  }

  private static String describeFill(StepStatement statement) {
    return "fill     maker_firm=%d maker_order_id=%d side=%s price=%d quantity=%d"
        .formatted(
            statement.firm(),
            statement.clientOrderId(),
            FeedNames.getSideName(statement.flags()),
            statement.price(),
            statement.quantity());
  }

  private static String describeRequest(StepStatement statement) {
    int flags = statement.flags();
    return "request  firm=%d client_order_id=%d type=%s side=%s price=%d quantity=%d target_order_id=%d self_trade_prevention=%b%s%s%s"
        .formatted(
            statement.firm(),
            statement.clientOrderId(),
            FeedNames.getTypeName(statement.type()),
            FeedNames.getRequestSideName(statement.type(), flags),
            statement.price(),
            statement.quantity(),
            statement.targetOrderId(),
            (flags & OrderFlags.SELF_TRADE_PREVENTION) != 0,
            OrderFlags.isDayOrder(statement.type(), flags) ? " day=true" : "",
            OrderFlags.isPostOnlyReplace(statement.type(), flags) ? " post_only=true" : "",
            (flags & OrderFlags.KEEP_QUANTITY) == 0 ? "" : " keep_quantity=true");
  }
}
