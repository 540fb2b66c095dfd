package dev.novara.protocol.net;

import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.UnsupportedVersionException;
import dev.novara.protocol.net.MemberEntry.Address;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/**
 * The format of a {@link MemberList}, in big-endian order.
 *
 * <pre>
 * list     magic u32, format version u16, version i64, the operator's first Ed25519 key 32, entries, signature 64
 * entry    role u8, index u16, server id i64, version i64, removed u8, keys, addresses
 * key      version i64, X25519 key 32, Ed25519 key 32, endorsement 64
 * address  host as u16 length and UTF-8, ports as u16
 * </pre>
 *
 * Each repeated part follows a u16 count. The operator's newest key signs all that precedes the
 * signature.
 */
final class MemberCodec {
  static final int MAX_BYTES = 1 << 20;
  static final int SIGNATURE_BYTES = Ed25519.SIGNATURE_SIZE;

  private static final int MAGIC = 0x4E564D42;
  private static final int FORMAT_VERSION = 1;
  private static final int KEY_BYTES = Ed25519.PUBLIC_KEY_SIZE;

  private MemberCodec() {}

  /** Returns the list of {@code entries}, signed with {@code signingKey}. */
  static MemberList signList(
      long version, byte[] firstOperatorKey, Collection<MemberEntry> entries, byte[] signingKey) {
    var bytes = new ByteArrayOutputStream();
    try (var output = new DataOutputStream(bytes)) {
      output.writeInt(MAGIC);
      output.writeShort(FORMAT_VERSION);
      output.writeLong(version);
      output.write(firstOperatorKey);
      output.writeShort(entries.size());
      for (MemberEntry entry : entries) {
        writeEntry(entry, output);
      }
      output.write(signMessage(signingKey, bytes.toByteArray()));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return decodeList(bytes.toByteArray());
  }

  /** Decodes untrusted input, and verifies all but that its first operator key is the cluster's. */
  static MemberList decodeList(byte[] bytes) {
    if (bytes.length > MAX_BYTES) {
      throw new MalformedDataException("the member list exceeds " + MAX_BYTES + " bytes");
    }
    try (var input = new DataInputStream(new ByteArrayInputStream(bytes))) {
      checkField(input.readInt() == MAGIC, "magic number");
      int formatVersion = input.readUnsignedShort();
      if (formatVersion != FORMAT_VERSION) {
        throw new UnsupportedVersionException("the member list", formatVersion, FORMAT_VERSION);
      }
      long version = input.readLong();
      checkField(version > 0, "version");
      byte[] firstOperatorKey = readBytes(input, KEY_BYTES);
      List<MemberEntry> entries = new ArrayList<>();
      for (int count = input.readUnsignedShort(); count > 0; count--) {
        entries.add(readEntry(input));
      }
      checkField(input.available() == SIGNATURE_BYTES, "length");
      var list = new MemberList(version, firstOperatorKey, entries, bytes);
      verifySignatures(list);
      return list;
    } catch (IOException exception) {
      throw new MalformedDataException("the member list is truncated or damaged");
    }
  }

  static byte[] signMessage(byte[] signingKey, byte[] message) {
    byte[] signature = new byte[SIGNATURE_BYTES];
    Ed25519.sign(signingKey, 0, message, 0, message.length, signature, 0);
    return signature;
  }

  static byte[] deriveVerificationKey(byte[] signingKey) {
    byte[] key = new byte[KEY_BYTES];
    Ed25519.generatePublicKey(signingKey, 0, key, 0);
    return key;
  }

  private static void verifySignatures(MemberList list) {
    byte[] signer = list.listOperatorKeys().getFirst();
    for (MemberEntry.Key key : list.getEntry(Principal.OPERATOR).keys()) {
      checkField(
          Ed25519.verify(key.endorsement(), 0, signer, 0, key.verificationKey(), 0, KEY_BYTES),
          "endorsement of an operator key");
      signer = key.verificationKey();
    }
    byte[] bytes = list.getEncoding();
    int length = bytes.length - SIGNATURE_BYTES;
    checkField(Ed25519.verify(bytes, length, signer, 0, bytes, 0, length), "signature");
  }

  private static void writeEntry(MemberEntry entry, DataOutputStream output) throws IOException {
    output.writeByte(Handshake.ROLES_BY_CODE.indexOf(entry.principal().role()));
    output.writeShort(entry.principal().index());
    output.writeLong(entry.serverId());
    output.writeLong(entry.version());
    output.writeBoolean(entry.isRemoved());
    output.writeShort(entry.keys().size());
    for (MemberEntry.Key key : entry.keys()) {
      output.writeLong(key.version());
      output.write(key.agreementKey());
      output.write(key.verificationKey());
      output.write(key.endorsement());
    }
    output.writeShort(entry.addresses().size());
    for (Address address : entry.addresses()) {
      output.writeUTF(address.host());
      output.writeShort(address.ports().size());
      for (int port : address.ports()) {
        output.writeShort(port);
      }
    }
  }

  private static MemberEntry readEntry(DataInputStream input) throws IOException {
    int roleCode = input.readUnsignedByte();
    checkField(roleCode < Handshake.ROLES_BY_CODE.size(), "role");
    var principal = new Principal(Handshake.ROLES_BY_CODE.get(roleCode), input.readUnsignedShort());
    long serverId = input.readLong();
    long version = input.readLong();
    boolean isRemoved = input.readBoolean();
    List<MemberEntry.Key> keys = new ArrayList<>();
    for (int count = input.readUnsignedShort(); count > 0; count--) {
      keys.add(
          new MemberEntry.Key(
              input.readLong(),
              readBytes(input, KEY_BYTES),
              readBytes(input, KEY_BYTES),
              readBytes(input, SIGNATURE_BYTES)));
    }
    List<Address> addresses = new ArrayList<>();
    for (int count = input.readUnsignedShort(); count > 0; count--) {
      String host = input.readUTF();
      List<Integer> ports = new ArrayList<>();
      for (int portCount = input.readUnsignedShort(); portCount > 0; portCount--) {
        ports.add(input.readUnsignedShort());
      }
      addresses.add(new Address(host, ports));
    }
    return new MemberEntry(principal, serverId, version, isRemoved, keys, addresses);
  }

  private static byte[] readBytes(DataInputStream input, int length) throws IOException {
    byte[] bytes = new byte[length];
    input.readFully(bytes);
    return bytes;
  }

  private static void checkField(boolean isValid, String fieldName) {
    if (!isValid) {
      throw new MalformedDataException("the member list has an invalid " + fieldName);
    }
  }
}
