package dev.novara.gateway.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.logging.Logger;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ExpiredCertificateTest {
  @Test
  void expiredCertificateIsReported(@TempDir Path directory) throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
    var name = new X500Name("CN=gateway.example");
    Date end = Date.from(Instant.parse("2020-01-01T00:00:00Z"));
    writePem(
        directory.resolve("tls.crt"),
        new JcaX509v3CertificateBuilder(
                name, BigInteger.ONE, Date.from(Instant.EPOCH), end, name, keys.getPublic())
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate())));
    writePem(
        directory.resolve("tls.key"), new JcaPKCS8Generator(keys.getPrivate(), null).generate());
    List<String> messages = new ArrayList<>();
    Logger logger = Logger.getLogger(TlsFiles.class.getName());
    logger.setFilter(record -> messages.add(record.getMessage()));
    try {
      TlsFiles.loadContext(directory, "gateway.example");
    } finally {
      logger.setFilter(null);
    }

    assertThat(messages).as("logged messages").anyMatch(message -> message.contains("expired"));
    assertThat(TlsFiles.readExpiry(directory.resolve("tls.crt"))).isEqualTo(end.toInstant());
  }

  private static void writePem(Path file, Object value) throws IOException {
    try (var writer = new JcaPEMWriter(Files.newBufferedWriter(file))) {
      writer.writeObject(value);
    }
  }
}
