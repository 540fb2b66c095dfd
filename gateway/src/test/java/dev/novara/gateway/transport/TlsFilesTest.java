package dev.novara.gateway.transport;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TlsFilesTest {
  @Test
  void completesAnInterruptedFirstStart(@TempDir Path directory) throws Exception {
    // A directory in the way of the key ends the first start between its two files.
    Path keyFile = Files.createDirectories(directory.resolve("tls.key/file")).getParent();
    Files.createFile(directory.resolve("tls.crt.new"));
    assertThatThrownBy(() -> TlsFiles.loadContext(directory, "localhost"))
        .isInstanceOf(IOException.class);
    assertThat(directory.resolve("tls.crt.new")).isNotEmptyFile();
    IoUtil.delete(keyFile.toFile(), false);
    Files.writeString(keyFile, "the key of the interrupted start");

    TlsFiles.loadContext(directory, "localhost");
    assertThat(directory.resolve("tls.crt")).isNotEmptyFile();
  }

  @Test
  void refusesTheKeyOfAnotherCertificate(@TempDir Path directory, @TempDir Path otherDirectory)
      throws Exception {
    TlsFiles.loadContext(directory, "localhost");
    TlsFiles.loadContext(otherDirectory, "localhost");
    Files.copy(otherDirectory.resolve("tls.key"), directory.resolve("tls.key"), REPLACE_EXISTING);
    assertThatThrownBy(() -> TlsFiles.loadContext(directory, "localhost"))
        .hasMessageContaining("tls.key is not the key of the first certificate");
  }

  @Test
  void aGeneratedCertificateGainsANewHostAndKeepsItsKey(@TempDir Path directory) throws Exception {
    TlsFiles.loadContext(directory, "old.example");
    X509Certificate first = readCertificate(directory);
    TlsFiles.loadContext(directory, "0.0.0.0");
    assertThat(readCertificate(directory)).isEqualTo(first);

    TlsFiles.loadContext(directory, "192.0.2.1");
    X509Certificate second = readCertificate(directory);
    assertThat(second.getSubjectAlternativeNames())
        .extracting(name -> (String) name.getLast())
        .containsExactly("old.example", "192.0.2.1");
    second.verify(first.getPublicKey());

    TlsFiles.loadContext(directory, "old.example");
    assertThat(readCertificate(directory)).isEqualTo(second);
  }

  @Test
  void theHostOfAnAddedGatewayDoesNotChangeTheCertificate(@TempDir Path directory)
      throws Exception {
    TlsFiles.loadContext(directory, "gw0.example", "gw1.example");
    X509Certificate first = readCertificate(directory);
    assertThat(first.getSubjectAlternativeNames()).hasSize(2);

    TlsFiles.loadContext(directory, "gw0.example", "gw1.example", "gw2.example");

    assertThat(readCertificate(directory)).isEqualTo(first);
  }

  @Test
  void opensslTrustsTheFormerAndTheReissuedCertificateFromOneFile(@TempDir Path directory)
      throws Exception {
    assumeTrue(
        new ProcessBuilder("sh", "-c", "command -v openssl").start().waitFor() == 0,
        "openssl is not installed");
    TlsFiles.loadContext(directory, "old.example");
    Path former = Files.copy(directory.resolve("tls.crt"), directory.resolve("former.crt"));
    TlsFiles.loadContext(directory, "new.example");
    Path reissued = directory.resolve("tls.crt");
    Files.writeString(
        directory.resolve("trusted.crt"), Files.readString(former) + Files.readString(reissued));

    Process openssl =
        new ProcessBuilder("openssl", "verify", "-CAfile", "trusted.crt", "former.crt", "tls.crt")
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .start();

    assertThat(openssl.getInputStream().readAllBytes())
        .asString()
        .contains("former.crt: OK", "tls.crt: OK");
    assertThat(openssl.waitFor()).isZero();
  }

  private static X509Certificate readCertificate(Path directory) throws Exception {
    try (var input = Files.newInputStream(directory.resolve("tls.crt"))) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
    }
  }
}
