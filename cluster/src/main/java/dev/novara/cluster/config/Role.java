package dev.novara.cluster.config;

/** The kind of a cluster process. */
public enum Role {
  REPLICA,
  SEQUENCER,
  GUARD,
  GATEWAY
}
