package dev.novara.protocol.net;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.util.Objects.requireNonNull;

import dev.novara.protocol.ProtocolVersions;
import dev.novara.protocol.net.Principal.Role;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import javax.crypto.Mac;
import org.jspecify.annotations.Nullable;

/**
 * One side of the mutual challenge and response that opens a connection. It does no I/O: the caller
 * fills {@link #getInput}, calls {@link #advance} and sends {@link #getOutput}.
 *
 * <pre>
 * preamble   magic u32, version u16, status u16
 * extension  lowest and highest protocol version u16, 4 zero bytes, members version i64
 * hello      preamble, client role u16, index u16, server role u16, index u16, cluster id 16, nonce 32,
 *            key step i64, extension
 * challenge  preamble, nonce 32, extension, HMAC(pair key, hello | all before | 1) 32
 * proof      HMAC(pair key, hello | challenge without its HMAC | 2) 32
 * </pre>
 *
 * The labels 3 to 6 in place of 1 and 2 give the keys of the frames. A server that refuses a hello
 * sends a preamble with a nonzero status. Version 2, which the feed clients of release 0.5.0 use,
 * has no extensions.
 */
@SuppressWarnings("ByteBufferBackingArray") // Every buffer comes from ByteBuffer.allocate.
final class Handshake {
  static final int NONCE_BYTES = 32;
  static final int HELLO_BYTES = 88;
  static final int CHALLENGE_BYTES = 88;

  private static final int MAGIC = 0x4152564E;
  private static final short VERSION = 3;
  private static final short BASIC_VERSION = 2;
  private static final int EXTENSION_BYTES = 16;
  private static final int PREAMBLE_BYTES = 8;
  private static final int CLUSTER_ID_OFFSET = 16;
  private static final int KEY_STEP_OFFSET = 64;
  private static final int TAG_BYTES = 32;
  private static final byte SERVER_LABEL = 1;
  private static final byte CLIENT_LABEL = 2;
  private static final byte SERVER_FRAMES_LABEL = 3;
  private static final byte CLIENT_FRAMES_LABEL = 5;
  static final List<Role> ROLES_BY_CODE =
      List.of(
          Role.REPLICA,
          Role.SEQUENCER,
          Role.LANE,
          Role.OPERATOR,
          Role.FIRM,
          Role.MONITOR,
          Role.GATEWAY);

  private static final short ACCEPTED = 0;
  private static final short WRONG_VERSION = 1;
  private static final short WRONG_CLUSTER = 2;
  private static final short WRONG_SERVER = 3;
  private static final short UNKNOWN_CLIENT = 4;
  private static final short MEMBER_EXCHANGE = 256;

  private enum State {
    AWAITING_PREAMBLE,
    AWAITING_HELLO,
    AWAITING_CHALLENGE,
    AWAITING_PROOF,
    COMPLETE
  }

  private final Credentials credentials;
  private final Set<Role> acceptedRoles;
  private final boolean isClient;
  private final ByteBuffer input = allocateBuffer(CHALLENGE_BYTES).limit(PREAMBLE_BYTES);
  private final ByteBuffer transcript = allocateBuffer(HELLO_BYTES + CHALLENGE_BYTES - TAG_BYTES);
  private ByteBuffer output = allocateBuffer(0);
  private State state = State.AWAITING_PREAMBLE;
  private @Nullable Principal peer;
  private long peerKeyStep;
  private PeerKeys keys;
  private OptionalLong peerMembersVersion = OptionalLong.empty();
  private boolean isExchangeRequested;
  private short version = VERSION;
  private ProtocolVersions peerVersions =
      new ProtocolVersions(ProtocolVersions.FIRST, ProtocolVersions.FIRST);
  private byte @Nullable [] pairKey;

  private Handshake(Credentials credentials, Set<Role> acceptedRoles, @Nullable Principal peer) {
    this.credentials = credentials;
    this.acceptedRoles = acceptedRoles;
    this.peer = peer;
    isClient = peer != null;
    keys = credentials.getKeyRing().getPeerKeys();
  }

  static Handshake startClient(Credentials credentials, Principal server) {
    var handshake = new Handshake(credentials, Set.of(), server);
    ByteBuffer hello = handshake.putPreamble(allocateBuffer(HELLO_BYTES), ACCEPTED);
    putPrincipal(hello, credentials.getSelf());
    putPrincipal(hello, server);
    hello.put(credentials.getClusterId()).put(credentials.generateNonce());
    handshake.putExtension(hello.putLong(credentials.getKeyStep()));
    handshake.pairKey = handshake.keys.getPairKey(credentials.getSelf(), server, 0);
    handshake.transcript.put(hello.array());
    handshake.output = hello.flip();
    return handshake;
  }

  static Handshake startServer(Credentials credentials, Set<Role> acceptedRoles) {
    return new Handshake(credentials, acceptedRoles, null);
  }

  /** Returns the start of a {@link MemberExchange}. */
  static byte[] createExchangeRequest(Credentials credentials) {
    byte[] clusterId = credentials.getClusterId();
    return allocateBuffer(PREAMBLE_BYTES + clusterId.length)
        .putInt(MAGIC)
        .putShort(VERSION)
        .putShort(MEMBER_EXCHANGE)
        .put(clusterId)
        .array();
  }

  /** Returns whether the handshake has failed because the client wants a {@link MemberExchange}. */
  boolean isExchangeRequested() {
    return isExchangeRequested;
  }

  /** Returns the version that the peer has claimed, even if it then failed authentication. */
  OptionalLong getPeerMembersVersion() {
    return peerMembersVersion;
  }

  /** Returns whether the key of either end is another one in {@code newKeys}. */
  boolean isRevokedBy(PeerKeys newKeys) {
    return peer != null
        && (newKeys.hasChanged(peer, keys) || newKeys.hasChanged(credentials.getSelf(), keys));
  }

  /** Returns the version of the member list that this end has announced. */
  long getMembersVersion() {
    return keys.getMembers().getVersion();
  }

  /** Returns the buffer for received bytes. Its limit never passes the end of the handshake. */
  ByteBuffer getInput() {
    return input;
  }

  /** Returns the bytes to send, which after a failure are the refusal. */
  ByteBuffer getOutput() {
    return output;
  }

  boolean isComplete() {
    return state == State.COMPLETE;
  }

  /** Returns the peer's claimed identity, which is authentic once {@link #isComplete}. */
  Principal getPeer() {
    if (peer == null) {
      throw new IllegalStateException("the peer has sent no hello");
    }
    return peer;
  }

  long getPeerKeyStep() {
    return peerKeyStep;
  }

  /** A client may call it once it has verified the challenge, even if no version is common. */
  ProtocolVersions getPeerVersions() {
    return peerVersions;
  }

  /** The handshake must be complete. Call it once: a second cipher would repeat the key stream. */
  FrameCipher createSendCipher() {
    return createCipher(isClient ? CLIENT_FRAMES_LABEL : SERVER_FRAMES_LABEL);
  }

  FrameCipher createReceiveCipher() {
    return createCipher(isClient ? SERVER_FRAMES_LABEL : CLIENT_FRAMES_LABEL);
  }

  /** Processes the input, which must be full. */
  void advance() throws ProtocolException {
    switch (state) {
      case AWAITING_PREAMBLE -> receivePreamble();
      case AWAITING_HELLO -> receiveHello();
      case AWAITING_CHALLENGE -> {
        readExtension(PREAMBLE_BYTES + NONCE_BYTES);
        if (pairKey == null) {
          throw new ProtocolException(
              keys.hasOwnKey()
                  ? "there is no public key for " + getPeer().getName()
                  : "the key of " + credentials.getSelf().getName() + " is revoked");
        }
        transcript.put(input.array(), 0, CHALLENGE_BYTES - TAG_BYTES);
        verifyTag(CHALLENGE_BYTES - TAG_BYTES, SERVER_LABEL);
        credentials.getKeyRing().onServerAuthenticated(peerMembersVersion.orElseThrow());
        output = ByteBuffer.wrap(computeTag(CLIENT_LABEL));
        state = State.COMPLETE;
      }
      case AWAITING_PROOF -> {
        verifyTag(0, CLIENT_LABEL);
        if (!acceptedRoles.contains(getPeer().role())) {
          throw new ProtocolException(describeStatus(UNKNOWN_CLIENT));
        }
        state = State.COMPLETE;
      }
      case COMPLETE -> throw new IllegalStateException("the handshake is complete");
    }
  }

  /** Call it once the handshake is complete, before the first frame. */
  void checkCommonVersion() throws ProtocolException {
    if (getCommonVersion() == 0) {
      throw new ProtocolException(
          "%s supports protocol %s, but this release supports %s"
              .formatted(getPeer().getName(), peerVersions, ProtocolVersions.SUPPORTED));
    }
  }

  int getCommonVersion() {
    return ProtocolVersions.SUPPORTED.findCommonVersion(peerVersions);
  }

  private void receivePreamble() throws ProtocolException {
    if (input.getInt(0) != MAGIC) {
      throw new ProtocolException("the peer does not use the Novara protocol");
    }
    int peerVersion = input.getChar(4);
    if (peerVersion == BASIC_VERSION && !isClient) {
      version = BASIC_VERSION;
    } else if (peerVersion != VERSION) {
      if (!isClient) {
        prepareRefusal(WRONG_VERSION);
      }
      throw new ProtocolException(
          "the peer uses transport version " + peerVersion + ", but this release uses " + VERSION);
    }
    if (input.getShort(6) != ACCEPTED) {
      isExchangeRequested = !isClient && input.getShort(6) == MEMBER_EXCHANGE;
      if (input.getShort(6) == UNKNOWN_CLIENT) {
        peerMembersVersion = OptionalLong.of(MemberGossip.UNKNOWN_VERSION);
      }
      throw new ProtocolException(describeStatus(input.getShort(6)));
    }
    input.limit(isClient ? CHALLENGE_BYTES : HELLO_BYTES - (hasExtensions() ? 0 : EXTENSION_BYTES));
    state = isClient ? State.AWAITING_CHALLENGE : State.AWAITING_HELLO;
  }

  private void receiveHello() throws ProtocolException {
    peer = getPrincipal(PREAMBLE_BYTES);
    peerKeyStep = input.getLong(KEY_STEP_OFFSET);
    keys = credentials.getKeyRing().getPeerKeys();
    pairKey = peer == null ? null : keys.getPairKey(credentials.getSelf(), peer, peerKeyStep);
    short status = checkHello();
    if (status != ACCEPTED) {
      prepareRefusal(status);
      throw new ProtocolException(describeStatus(status));
    }
    ByteBuffer challenge = putPreamble(allocateBuffer(CHALLENGE_BYTES), ACCEPTED);
    challenge.put(credentials.generateNonce());
    if (hasExtensions()) {
      readExtension(HELLO_BYTES - EXTENSION_BYTES);
      putExtension(challenge);
    }
    transcript.put(input.array(), 0, input.limit()).put(challenge.array(), 0, challenge.position());
    output = challenge.put(computeTag(SERVER_LABEL)).flip();
    input.clear().limit(TAG_BYTES);
    state = State.AWAITING_PROOF;
  }

  private short checkHello() {
    byte[] clusterId = credentials.getClusterId();
    if (!Arrays.equals(clusterId, copyInput(CLUSTER_ID_OFFSET, clusterId.length))) {
      return WRONG_CLUSTER;
    }
    if (!credentials.getSelf().equals(getPrincipal(PREAMBLE_BYTES + 4))) {
      return WRONG_SERVER;
    }
    // The operator gets a challenge on every port, because that shows the versions.
    boolean isKnown =
        peer != null
            && (acceptedRoles.contains(peer.role()) || peer.role() == Role.OPERATOR)
            && pairKey != null;
    return isKnown ? ACCEPTED : UNKNOWN_CLIENT;
  }

  boolean hasExtensions() {
    return version != BASIC_VERSION;
  }

  private void putExtension(ByteBuffer buffer) {
    buffer.putShort((short) ProtocolVersions.SUPPORTED.min());
    buffer.putShort((short) ProtocolVersions.SUPPORTED.max());
    buffer.putInt(0).putLong(getMembersVersion());
  }

  private void readExtension(int offset) {
    peerVersions = new ProtocolVersions(input.getChar(offset), input.getChar(offset + Short.BYTES));
    peerMembersVersion = OptionalLong.of(input.getLong(offset + Long.BYTES));
  }

  private void prepareRefusal(short status) {
    output = putPreamble(allocateBuffer(PREAMBLE_BYTES), status).flip();
  }

  private static String describeStatus(short status) {
    return switch (status) {
      case WRONG_CLUSTER -> "the peer's keys belong to another cluster";
      case WRONG_SERVER -> "the address belongs to another member of the cluster";
      case UNKNOWN_CLIENT -> "the port does not accept this identity";
      default -> "the peer refused the handshake with status " + status;
    };
  }

  private void verifyTag(int offset, byte label) throws ProtocolException {
    if (!MessageDigest.isEqual(computeTag(label), copyInput(offset, TAG_BYTES))) {
      throw new ProtocolException("the peer failed authentication as " + getPeer().getName());
    }
  }

  private FrameCipher createCipher(byte label) {
    return new FrameCipher(computeTag(label), computeTag((byte) (label + 1)));
  }

  private byte[] computeTag(byte label) {
    Mac mac = Credentials.createMac(requireNonNull(pairKey));
    mac.update(transcript.array(), 0, transcript.position());
    mac.update(label);
    return mac.doFinal();
  }

  private byte[] copyInput(int offset, int length) {
    return Arrays.copyOfRange(input.array(), offset, offset + length);
  }

  private @Nullable Principal getPrincipal(int offset) {
    int roleCode = input.getChar(offset);
    return roleCode < ROLES_BY_CODE.size()
        ? new Principal(ROLES_BY_CODE.get(roleCode), input.getChar(offset + 2))
        : null;
  }

  private static void putPrincipal(ByteBuffer buffer, Principal principal) {
    buffer.putShort((short) ROLES_BY_CODE.indexOf(principal.role()));
    buffer.putShort((short) principal.index());
  }

  private ByteBuffer putPreamble(ByteBuffer buffer, short status) {
    return buffer.putInt(MAGIC).putShort(version).putShort(status);
  }

  private static ByteBuffer allocateBuffer(int capacity) {
    return ByteBuffer.allocate(capacity).order(LITTLE_ENDIAN);
  }
}
