package dev.novara.cluster.config;

import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.net.Principal;
import java.util.Locale;

/** A process, by its index in the {@link ClusterConfig} list of its role. */
public record Member(Role role, int index) {
  /** Refuses a guard, which has no key of its own. */
  public Principal toPrincipal() {
    return switch (role) {
      case REPLICA -> Principal.ofReplica(index);
      case SEQUENCER -> Principal.ofSequencer(index);
      case GATEWAY -> Principal.ofGateway(index);
      case GUARD ->
          throw new NovaraException(
              getName() + " has no key and no address of its own; name a sequencer of its lanes");
    };
  }

  /** Returns a name such as {@code replica0}. */
  public String getName() {
    return role.name().toLowerCase(Locale.ROOT) + index;
  }
}
