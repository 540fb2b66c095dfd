package dev.novara.protocol.net;

import dev.novara.protocol.NovaraException;
import dev.novara.protocol.net.Principal.Role;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The keys of one principal in a running process. It follows the member list. Thread-safe. */
final class KeyRing {
  private static final Duration RELOAD_INTERVAL = Duration.ofMillis(100);
  private static final System.Logger LOGGER = System.getLogger(KeyRing.class.getName());

  private final Principal holder;
  private final @Nullable Path directory;
  private final long serverId;

  /** Is null for a key that the operator has issued, which no member list changes. */
  private volatile @Nullable PrivateKeyFile privateKey;

  private volatile PeerKeys peerKeys;
  private volatile Consumer<NovaraException> replacementHandler = _ -> {};
  private volatile Runnable adoptionHandler = () -> {};
  private final AtomicLong highestServerVersion = new AtomicLong();
  private boolean isReloading;
  private long lastRefusedVersion;

  /** Without a {@code directory}, the keys never change. */
  KeyRing(
      Principal holder,
      @Nullable Path directory,
      @Nullable PrivateKeyFile privateKey,
      PeerKeys peerKeys) {
    this.holder = holder;
    this.directory = directory;
    this.privateKey = privateKey;
    this.peerKeys = peerKeys;
    serverId = peerKeys.getMembers().getEntry(holder).serverId();
  }

  PeerKeys getPeerKeys() {
    return peerKeys;
  }

  @Nullable PrivateKeyFile getPrivateKey() {
    return privateKey;
  }

  void onServerAuthenticated(long membersVersion) {
    highestServerVersion.accumulateAndGet(membersVersion, Math::max);
  }

  long getHighestServerVersion() {
    return highestServerVersion.get();
  }

  void setReplacementHandler(Consumer<NovaraException> handler) {
    replacementHandler = handler;
  }

  /** {@code handler} runs after each adoption of a list, and must not block. */
  void setAdoptionHandler(Runnable handler) {
    adoptionHandler = handler;
  }

  /**
   * Adopts an untrusted list if the operator has signed it, and it supersedes the current one. It
   * can block on the disk.
   */
  synchronized void offerList(MemberList list) {
    MemberList current = peerKeys.getMembers();
    if (directory == null || !list.supersedes(current)) {
      return;
    }
    try {
      KeyDirectory keys = KeyDirectory.open(directory);
      if (!keys.isSignedByOperator(list)) {
        throw new NovaraException("its signer is not the operator of " + directory);
      }
      storeList(directory, list);
      LOGGER.log(
          Level.INFO, holder.getName() + " uses the member list of version " + list.getVersion());
      adoptList(keys, list);
      adoptionHandler.run();
    } catch (NovaraException exception) {
      if (lastRefusedVersion != list.getVersion()) {
        lastRefusedVersion = list.getVersion();
        LOGGER.log(Level.ERROR, "cannot adopt a new member list: " + exception.getMessage());
      }
    }
  }

  /** Adopts the list that another process has stored in the key directory. It reads the disk. */
  void reloadList() {
    try {
      if (directory != null) {
        offerList(MemberFile.readList(directory));
      }
    } catch (NovaraException exception) {
      LOGGER.log(Level.WARNING, "cannot read the member list again: " + exception.getMessage());
    }
  }

  /**
   * A replica's confirmation of a list is a promise. Others get it again from the replicas. A
   * replaced replica confirms nothing, and must stop.
   */
  private void storeList(Path keyDirectory, MemberList list) {
    try {
      MemberFile.storeList(keyDirectory, list);
    } catch (NovaraException exception) {
      if (holder.role() == Role.REPLICA && list.getEntry(holder).serverId() == serverId) {
        throw exception;
      }
    }
  }

  private void adoptList(KeyDirectory keys, MemberList list) {
    PrivateKeyFile key = privateKey;
    PublicKeys publicKeys = keys.getPublicKeys(list);
    if (key == null) {
      peerKeys = peerKeys.withMembers(list);
    } else if (key.isCurrent(publicKeys)) {
      peerKeys = key.derivePeerKeys(publicKeys);
    } else {
      peerKeys = new PeerKeys(list, Map.of(), Map.of());
      if (isReplaced()) {
        replacementHandler.accept(
            new NovaraException(
                "the operator has replaced or removed "
                    + holder.getName()
                    + ", so this process stops"));
      }
      // A replaced replica must never vote under the key of its successor.
      if (!isReloading && !(isReplaced() && holder.role() == Role.REPLICA)) {
        isReloading = true;
        MemberTasks.startTask(() -> reloadUntilCurrent(keys));
      }
    }
  }

  private boolean isReplaced() {
    return peerKeys.getMembers().getEntry(holder).serverId() != serverId;
  }

  private void reloadUntilCurrent(KeyDirectory keys) {
    if (!tryReloadKey(keys)) {
      LOGGER.log(
          Level.WARNING,
          "%s is disconnected until %s holds its new key"
              .formatted(holder.getName(), keys.getKeyPath(holder)));
      do {
        LockSupport.parkNanos(RELOAD_INTERVAL.toNanos());
      } while (!tryReloadKey(keys));
    }
  }

  /** Returns whether the wait for the key file has ended. */
  private synchronized boolean tryReloadKey(KeyDirectory keys) {
    if (isReplaced() && holder.role() == Role.REPLICA) {
      return true;
    }
    try {
      PrivateKeyFile key = keys.readPrivateKey(holder).selectKey(peerKeys.getMembers());
      PublicKeys publicKeys = keys.getPublicKeys(peerKeys.getMembers());
      if (key.isCurrent(publicKeys)) {
        privateKey = key;
        peerKeys = key.derivePeerKeys(publicKeys);
        isReloading = false;
        LOGGER.log(Level.INFO, holder.getName() + " uses its new key");
      }
    } catch (NovaraException _) {
      // The file may be in the middle of a copy.
    }
    return !isReloading;
  }
}
