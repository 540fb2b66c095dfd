package dev.novara.cluster.config;

import dev.novara.protocol.ClusterConfig;
import java.util.Locale;

/** A process, by its index in the {@link ClusterConfig} list of its role. */
public record Member(Role role, int index) {
  /** Returns a name such as {@code replica0}. */
  public String getName() {
    return role.name().toLowerCase(Locale.ROOT) + index;
  }
}
