package dev.novara.gateway;

import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.interfaces.RSAKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** The gateway's certificate chain and private key, as the PEM files tls.crt and tls.key. */
final class TlsFiles {
  private static final Duration VALIDITY = Duration.ofDays(3650);

  private TlsFiles() {}

  /** Loads the files. Without a certificate, it first creates a self-signed one for host. */
  static SSLContext loadContext(Path directory, String host) throws IOException {
    Path certificateFile = directory.resolve("tls.crt");
    Path keyFile = directory.resolve("tls.key");
    try {
      // It shows that the key is the gateway's own, from a start that was interrupted.
      Path newCertificateFile = directory.resolve("tls.crt.new");
      if (Files.notExists(certificateFile)
          && (Files.notExists(keyFile) || Files.exists(newCertificateFile))) {
        createFiles(newCertificateFile, keyFile, host);
        PrivateFiles.moveFile(newCertificateFile, certificateFile);
      }
      Certificate[] chain;
      try (InputStream input = Files.newInputStream(certificateFile)) {
        chain =
            CertificateFactory.getInstance("X.509")
                .generateCertificates(input)
                .toArray(Certificate[]::new);
      }
      if (chain.length == 0) {
        throw new NovaraException(certificateFile + " holds no certificate");
      }
      var keyStore = KeyStore.getInstance("PKCS12");
      keyStore.load(null, null);
      PrivateKey key = readKey(keyFile, chain[0].getPublicKey().getAlgorithm());
      if (!isKeyPair(key, chain[0].getPublicKey())) {
        throw new NovaraException(
            keyFile + " is not the key of the first certificate in " + certificateFile);
      }
      keyStore.setKeyEntry("gateway", key, new char[0], chain);
      var keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keyManagers.init(keyStore, new char[0]);
      var context = SSLContext.getInstance("TLS");
      context.init(keyManagers.getKeyManagers(), null, null);
      return context;
    } catch (GeneralSecurityException | OperatorCreationException exception) {
      throw new NovaraException(
          "cannot use %s and %s: %s".formatted(certificateFile, keyFile, exception.getMessage()),
          exception);
    }
  }

  /** Returns whether {@code publicKey} verifies a signature of {@code privateKey}. */
  private static boolean isKeyPair(PrivateKey privateKey, PublicKey publicKey)
      throws GeneralSecurityException {
    if (publicKey instanceof RSAKey publicRsaKey && privateKey instanceof RSAKey privateRsaKey) {
      return publicRsaKey.getModulus().equals(privateRsaKey.getModulus());
    }
    String algorithm = publicKey.getAlgorithm();
    var signature = Signature.getInstance(algorithm.equals("EC") ? "SHA256withECDSA" : algorithm);
    signature.initSign(privateKey);
    byte[] bytes = signature.sign();
    signature.initVerify(publicKey);
    return signature.verify(bytes);
  }

  private static PrivateKey readKey(Path keyFile, String algorithm)
      throws IOException, GeneralSecurityException {
    try (var parser = new PEMParser(Files.newBufferedReader(keyFile))) {
      if (parser.readObject() instanceof PrivateKeyInfo key) {
        return KeyFactory.getInstance(algorithm)
            .generatePrivate(new PKCS8EncodedKeySpec(key.getEncoded()));
      }
      throw new NovaraException(keyFile + " must hold an unencrypted PKCS #8 key in PEM");
    }
  }

  private static void createFiles(Path certificateFile, Path keyFile, String host)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    KeyPair keys = generator.generateKeyPair();
    var name = new X500Name("CN=Novara FIX gateway");
    int hostType = IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName;
    Instant start = Instant.now().minus(Duration.ofDays(1));
    var builder =
        new JcaX509v3CertificateBuilder(
                name,
                new BigInteger(64, new SecureRandom()),
                Date.from(start),
                Date.from(start.plus(VALIDITY)),
                name,
                keys.getPublic())
            .addExtension(
                Extension.subjectAlternativeName,
                false,
                new GeneralNames(new GeneralName(hostType, host)));
    var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate());
    writePem(certificateFile, builder.build(signer));
    writePem(keyFile, new JcaPKCS8Generator(keys.getPrivate(), null).generate());
  }

  private static void writePem(Path file, Object value) throws IOException {
    var text = new StringWriter();
    try (var writer = new JcaPEMWriter(text)) {
      writer.writeObject(value);
    }
    PrivateFiles.createFile(file, text.toString());
  }
}
