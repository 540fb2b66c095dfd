package dev.novara.gateway.transport;

import dev.novara.protocol.NovaraException;
import dev.novara.protocol.runtime.AtomicFiles;
import dev.novara.protocol.runtime.PrivateDirectories;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.lang.System.Logger.Level;
import java.math.BigInteger;
import java.net.InetAddress;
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
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECKey;
import java.security.interfaces.RSAKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** The gateway's certificate chain and private key, as the PEM files tls.crt and tls.key. */
public final class TlsFiles {
  private static final System.Logger LOGGER = System.getLogger(TlsFiles.class.getName());
  private static final Duration VALIDITY = Duration.ofDays(3650);
  private static final X500Name GENERATED_NAME = new X500Name("CN=Novara FIX gateway");

  private TlsFiles() {}

  /**
   * Loads the files. Without a certificate, it first creates a self-signed one for all {@code
   * hosts}. The first of those is the gateway's own, and only that one is added to an existing
   * certificate: a firm that trusts the former certificate cannot connect afterwards.
   */
  public static SSLContext loadContext(Path directory, String... hosts) throws IOException {
    Path certificateFile = directory.resolve("tls.crt");
    Path keyFile = directory.resolve("tls.key");
    try {
      // It shows that the key is the gateway's own, from a start that was interrupted.
      Path newCertificateFile = directory.resolve("tls.crt.new");
      if (Files.notExists(certificateFile)
          && (Files.notExists(keyFile) || Files.exists(newCertificateFile))) {
        createFiles(newCertificateFile, keyFile, hosts);
        AtomicFiles.renameDurably(newCertificateFile, certificateFile);
      }
      PrivateDirectories.removeOthersPermissions(keyFile);
      X509Certificate[] chain = readChain(certificateFile);
      var keyStore = KeyStore.getInstance("PKCS12");
      keyStore.load(null, null);
      PrivateKey key = readKey(keyFile, chain[0].getPublicKey().getAlgorithm());
      if (!isKeyPair(key, chain[0].getPublicKey())) {
        throw new NovaraException(
            keyFile + " is not the key of the first certificate in " + certificateFile);
      }
      if (hosts.length > 0 && chain.length == 1) {
        chain[0] = addHost(certificateFile, chain[0], key, hosts[0]);
      }
      Instant expiry = chain[0].getNotAfter().toInstant();
      if (expiry.isBefore(Instant.now())) {
        LOGGER.log(
            Level.WARNING, certificateFile + " expired at " + expiry + ", so no firm can connect");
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

  /** Returns the end of the validity of the first certificate in {@code certificateFile}. */
  public static Instant readExpiry(Path certificateFile) throws IOException {
    try {
      return readChain(certificateFile)[0].getNotAfter().toInstant();
    } catch (CertificateException exception) {
      throw new NovaraException(
          "cannot use " + certificateFile + ": " + exception.getMessage(), exception);
    }
  }

  private static X509Certificate[] readChain(Path certificateFile)
      throws IOException, CertificateException {
    try (InputStream input = Files.newInputStream(certificateFile)) {
      X509Certificate[] chain =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .map(X509Certificate.class::cast)
              .toArray(X509Certificate[]::new);
      if (chain.length == 0) {
        throw new NovaraException(certificateFile + " holds no certificate");
      }
      return chain;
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

  private static void createFiles(Path certificateFile, Path keyFile, String[] hosts)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    KeyPair keys = generator.generateKeyPair();
    writePem(
        certificateFile,
        createCertificate(
            keys, Stream.of(hosts).distinct().map(TlsFiles::createHostName).toList()));
    writePem(keyFile, new JcaPKCS8Generator(keys.getPrivate(), null).generate());
  }

  /** Replaces a generated certificate that lacks {@code host}, and returns the current one. */
  private static X509Certificate addHost(
      Path file, X509Certificate certificate, PrivateKey key, String host)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    var holder = new JcaX509CertificateHolder(certificate);
    GeneralNames names =
        GeneralNames.fromExtensions(holder.getExtensions(), Extension.subjectAlternativeName);
    boolean isGenerated = holder.getIssuer().equals(GENERATED_NAME) && key instanceof ECKey;
    boolean isWildcard = IPAddress.isValid(host) && InetAddress.getByName(host).isAnyLocalAddress();
    if (!isGenerated
        || isWildcard
        || names == null
        || List.of(names.getNames()).contains(createHostName(host))) {
      return certificate;
    }
    List<GeneralName> newNames = new ArrayList<>(List.of(names.getNames()));
    newNames.add(createHostName(host));
    X509Certificate newCertificate =
        createCertificate(new KeyPair(certificate.getPublicKey(), key), newNames);
    writePem(file, newCertificate);
    LOGGER.log(Level.WARNING, file + " now names " + host + " too: give the firms this file");
    return newCertificate;
  }

  private static GeneralName createHostName(String host) {
    return new GeneralName(
        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static X509Certificate createCertificate(KeyPair keys, List<GeneralName> hostNames)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    Instant start = Instant.now().minus(Duration.ofDays(1));
    var serialNumber = new BigInteger(64, new SecureRandom());
    var builder =
        new JcaX509v3CertificateBuilder(
                GENERATED_NAME,
                serialNumber,
                Date.from(start),
                Date.from(start.plus(VALIDITY)),
                GENERATED_NAME,
                keys.getPublic())
            // OpenSSL needs it to select among trusted certificates with the same subject and key.
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new AuthorityKeyIdentifier(
                    new GeneralNames(new GeneralName(GENERATED_NAME)), serialNumber))
            .addExtension(
                Extension.subjectAlternativeName,
                false,
                new GeneralNames(hostNames.toArray(GeneralName[]::new)));
    var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate());
    return new JcaX509CertificateConverter().getCertificate(builder.build(signer));
  }

  private static void writePem(Path file, Object value) throws IOException {
    var text = new StringWriter();
    try (var writer = new JcaPEMWriter(text)) {
      writer.writeObject(value);
    }
    PrivateFiles.createFile(file, text.toString());
  }
}
