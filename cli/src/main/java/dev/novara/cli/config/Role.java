package dev.novara.cli.config;

/** The kind of a cluster process. */
public enum Role {
  REPLICA,
  SEQUENCER,
  GUARD,
  GATEWAY
}
